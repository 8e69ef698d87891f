# An edit on the same cells passed for other cells

`tools13/01`, `tools13/02`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The ranks of a reader without checkpoints had closed at different reads. After an edit that set `budget`, added or
removed an input on another grid, or gave it a first output, the faster rank was given its reads again. If those were no longer kept, every
join was refused.

**Cause.** A rank got its own cursors only if the digest of its whole registration was unchanged, and that also holds what the run file asks
for.

**Fix.** If the digest differs, the rank compares what it gave to `join`, on the grids that it has both before and after. A first output
begins at one step for all ranks, so it is refused while ranks with sources are at different reads. Ranks with none go on from that step.

**What failed.** The comparison alone made a first output worse: the faster rank kept its read, which was past the step at which its output
began. The new tests also showed that a rank over land that never read made the output begin a step early, so it no longer counts there.

**Cost.** After such an edit a rank reads its old file once. A first output may need one more job, in which the ranks catch up.

**Test.** `tests/runs/test_edits_with_ranks_apart.py`.
