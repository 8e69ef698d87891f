# After a rewind, a run could be neither edited nor branched

`lab/14`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** Two ranks of a reader without checkpoints stood at different reads before the cut. The advice was to
rewind, which changed nothing.

**Cause.** Every input had to be level, and a rewind moves only the ranks that are past the cut.

**Fix.** After a rewind, or for a branch, they may stay apart.
If the edit leaves that input, its ranks and their masks alone, apart from adding or removing fields, each rank
keeps its own place. A join with other cells is then refused. Any other edit says when a rewind helps, and what to do if not.

**Cost.** None.

**Test.** `test_readers_that_stopped_apart_each_go_on_from_their_own_read` in tests/runs/test_reads_that_an_edit_owes.py.

**What failed.** Taking all ranks back to the slowest was dropped on paper: the faster ranks' sources may have released those
steps.
