# An upgrade stranded edges a little past a turn

`values2/11`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A run of 0.4.0 whose consumer's edges end at 360.002 was refused at its next get with a budget, and
could not change its grid.

**Cause.** Every plan was made again, and the refusal from `values/14` spared no run under way.

**Fix.** A shard that has a plan of 0.4.0 keeps it when that refusal comes, and logs the refusal. No other error does
this, since an unreadable map may pass.

**Cost.** The overlap is counted twice, as it was.

**Test.** `tests/runs/test_what_0_4_0_began_goes_on.py`, on a folder that 0.4.0 wrote.
