# A merge's parts never took up their common first read

`core1/02`, `core1/03`, `core1/06`

**Found by** an independent tester (a model) of the core.

**How it showed.** A guest with a merge gave the models `Deadlock`. After a restart, `next_time` named a read that was
gone. A checkpoint at `next_time` was refused.

**Cause.** Each part told its holders its own beginning, and the first get read and threw away the rest, part by part.
That message also claimed that the read before it had been made, and was kept.

**Fix.** `next_time` tells the holders of every part where the merge begins, by a message that says that the earlier
reads were skipped.

**Cost.** None.

**Test.** `tests/runs/test_where_an_input_begins.py`, the two tests of a merge.
