# A run whose closing put was a guess may keep no cut to go on from (open)

`cuts21/03`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** With monthly puts and daily cuts, `run.end` was raised. The true put was rightly refused, but the cut
that the error advises was no longer kept.

**Cause.** `keep_checkpoints` knows nothing of guesses.

**Fix.** None was tried. The run could keep the last cut before each put ahead. Today the output has to be renamed.

**Cost.** None yet.

**Test.** `test_a_run_whose_closing_put_was_a_guess_can_go_back_to_before_it`, in
`tests/known_issues/test_after_the_last_cut.py`.
