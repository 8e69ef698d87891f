# A node's shutdown detached a reader, and the job gave 0

`jobs21/07`

**Found by** an independent tester (a model) of supervised jobs and Slurm. It came from the fixes of `jobs/13` and
`calls/02`.

**How it showed.** A reader left by `sys.exit(0)` on SIGTERM, and its node went 9 s later, with `lost` at 12 s. It had
16 of 100 reads.

**Cause.** As for [`jobs21/02`](jobs21-02-slow-crash-detaches.md). The clock also ran while the machine went down.

**Fix.** The same. For an orderly close too, the clock stands while the rank's broker has been told to end, and an
absent broker makes the wait twice `lost`, within half of `stalled`.

**Cost.** That longer wait, also on a drained machine.

**Test.** `test_a_slow_shutdown_of_its_node_detaches_no_reader`, in `tests/launch/test_closes_and_crashes.py`.

**What failed.** With only that, the test's producer got `PeerLost` as the spare started: `lost` was counted from the
rank's exit. A rank that is being restarted now has `lost` from its machine's silence.
