# An edit set back an output that nobody read

`core13/01`

**Found by** an independent tester (a model) of the core.

**How it showed.** Two ranks without checkpoints had stopped at different steps, and an edit renamed their output's only reader. The faster
rank's next put was refused as a gap, and its earlier reads were gone.

**Cause.** Ranks at different steps were refused only for an output with a reader that stayed. Any other went back to the slowest rank.

**Fix.** The refusal holds for every output that stays. A stand-in is spared, since it can go on from any step.

**Cost.** Such an edit needs the ranks at one step first, as the manual already said, or must remove the output.

**Test.** `test_so_does_any_edit_if_they_are_at_different_puts_that_nobody_reads`, in `tests/runs/test_edits_with_ranks_apart.py`.
