# A file server that hung froze every broker

`core9/04`

**Found by** an independent tester (a model) of the core, with a FUSE mount whose server was paused.

**How it showed.** Puts failed after `timeouts.lost`, not `timeouts.stalled`, and did not name the disks. Nothing was lost.

**Cause.** Each heartbeat asked for the disk's free room on the event loop. `fsfreeze`, with which stalls had been tried, lets that call through.

**Fix.** That call is made on a thread. The loop waits a tenth of a second for it, once, and then uses the last answer. So does the reading of
the seeds' cards on one host. A timed refresh was rejected, since a disk that has just filled must show in the next report.

**Left.** A broker still read a shard's files on its loop when it began from them. [That is fixed too](k35-long-turns.md).

**Cost.** Two idle threads in each broker, and a change of thread for each such call.

**Test.** `tests/runs/test_hung_file_server.py`.
