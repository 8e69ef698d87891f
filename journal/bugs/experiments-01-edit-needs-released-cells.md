# After an edit of `strays`, reads lacked whole producer ranks

`experiments/01`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** A lagged read had half the runoff, with no error.

**Cause.** A rank that nobody needs releases its steps at once. The carryover filled its cells as invalid, though the edit made
them needed.

**Fix.** Each feed says from which read it has all cells (`whole_from`), through any number of edits. An edit of `strays`,
`weights`, `budget` or a merge's `fill` takes the cut's copy if the job ended at one, and is otherwise refused if a read lacks
cells. See [the design](../what-an-edit-may-do.md).

**Cost.** One optional field in shard files and carryovers. Such an edit may have to wait for a checkpoint.

**Test.** `test_an_edit_at_a_cut_has_the_cells_that_nobody_needed` and the next in tests/runs/test_edits_keep_every_read.py.
