# A run whose closing put was a guess may keep no cut to go on from

`cuts21/03`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** With monthly puts and daily cuts, `run.end` was raised. The true put was rightly refused, but the cut
that the error advises was no longer kept.

**Cause.** `keep_checkpoints` knows nothing of guesses.

**Fix.** Where an output is put ahead of several cuts at once, the run also keeps the last cut that forgets the latest
such put.

**Cost.** One more cut for each such period, which `plan` counts. The model needs its own restart files of that time.

**Test.** `test_a_run_keeps_a_cut_from_before_a_guess_however_frequent_its_cuts_are`, in `tests/runs/test_closing_puts.py`.

**What failed.** Choosing that cut by `run.end` was dropped on paper: raising the end would release it just before it is needed.
