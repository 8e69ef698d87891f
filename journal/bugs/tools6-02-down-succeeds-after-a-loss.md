# `down` exited with 0 though steps had one copy, or none

`tools6/02`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a power cut, an old copy of a disk counted as one of the two. With both copies gone, `down` gave 0 too.

**Cause.** With no coordinator, a synced shard's logs were held only to the start of their epoch. A lost shard was passed over, on the
belief that its ranks had been told. But in a job where none joins, nobody is, and the next job goes back in silence.

**Fix.** A log counts only if it reaches the marks on the disks. A lost shard fails the stop, with its cause. The brokers still stop, and
the next job still goes on.

**Cost.** The `down` that follows `DataLost` exits with 1. The tests that take that way now expect it.

**Test.** `tests/runs/test_old_disk_beside_a_bad_one.py`: `test_down_does_not_count_an_old_disk_as_a_copy`, and each `down_after_a_loss`.
