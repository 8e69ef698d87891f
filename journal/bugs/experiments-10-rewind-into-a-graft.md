# A rewind after an edit gave a mean without some puts

`experiments/10`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** A mean was 8 in place of 4.5, in the cells of a rank that had been ahead at the edit.

**Cause.** That rank's rows are left out of the open total, and kept as a graft at a later put. A rewind dropped the graft and
kept the total.

**Fix.** A graft at or after a cut counts as folding past it, so the cut's own copy is used, or the cut is not kept. A rank that
keeps its cells now needs no graft (`tools1/09`).

**Cost.** After a change of cells, a cut that falls between the slowest and the fastest rank, inside a window, cannot be gone back
to.

**Test.** `test_a_rewind_goes_to_the_copy_of_a_total_from_which_a_rank_was_left_out` and the next in
tests/runs/test_edits_keep_every_read.py.
