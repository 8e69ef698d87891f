# A synced run forgot reads in a power cut

`record/16`, `known/13`, `leads/10`

**Found by** the independent testers (models) of the record of clients' calls, and of the known faults.

**How it showed.** After all processes were killed, `next_time` was several reads back. A first get could skip reads
with no error, and the input no longer held its producer.

**Cause.** A cursor was answered before it was on disk. So a restarted shard could not trust its cursors, accepted any
first get, and guessed a position from the rank's other calls.

**Fix.** A synced shard answers a cursor or a logged get only when both disks have it, and its state says so. After a
power cut a life then begins at its last read or the next, as after any crash. With copies in memory a power cut still
takes the reads since the last write, as it takes the puts.

**Cost.** One sync on each holder for each get, which ranks share. A backlog is read at the pace of the disks' syncs.

**Test.** `tests/simulator/test_step.py`, `the_power_fails_while_a_backlog_is_read_from_slow_disks`. The referee now
checks for repeated reads after a power cut of a synced run.

**What failed.** At first every get waited for a sync, which starved readers on full and slow disks: see `core2/04` and `core2/08`.
