# A long stall of every disk failed a put that is kept in memory

`disks7/03`, `move-onto-a-full-disk`

**Found by** an independent tester (a model) of the second fix of `known/12`, which caused it. A developer (a model) saw the full disk's case.

**How it showed.** All data folders were on one file system, which stood still for over `lost`. Puts raised `NotSaved`, and gets `PeerLost`.
When it filled up instead, a shard sometimes began to move, and its puts then waited for room.

**Cause.** There were two. Far does not answer while neither disk has the digest, and both the rank and the diagnosis took that for silent
brokers. And an idle broker knows nothing of a stalled or full disk, so it passed for a better holder. The move to it could not end without a write.

**Fix.** Far tells its ranks, and each survey, for how long it has waited. Calls wait for up to `stalled`, and then name the disks. Before a
shard in memory leaves a bad disk, the next holder writes one block and reports its health.

With the whole run folder frozen, that was not enough: the coordinator logged the late put, stood in that write, and passed for dead.
So a thread writes a broker's log, and the broker waits 0.1 s for it at most.

**Options.**
- To let the put go is `known/12` again: a stall and then a killed job would give two versions of a step in silence.
- A `Notice` for each call is never taken back, so a call would wait for ever on whatever came next. To fail the put from far would free
  its slot while an entry of the log still names it. So the rank gives the call up, as it does for silent brokers.
- To tell shared file systems by their names or devices would be a guess.

**Cost.** One write before such a move, three new messages, and a thread in each broker. If the next holder's disk hangs too, another is tried once it has said so,
within 10 s.

**What is left.** A write that must be on disk, such as a checkpoint's, still fails after `lost`, as it always has. So does a failover during the stall.

**Tests.** `tests/runs/test_shared_file_system.py`, and the last in `tests/launch/test_full_log.py`.

**A wrong guess.** The first test made one put, which returned: a move let the waiting put through. That is safe, since no file of an earlier
epoch passes for whole. `test_puts_wait_while_every_disk_is_stuck` then made ten, and so passed without the gate. With no such move, it makes one again.
