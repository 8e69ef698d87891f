# An upgrade stranded edges a little past a turn

`values2/11`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A run of 0.4.0 whose consumer's edges end at 360.002 was refused at its next get with a budget, and
could not change its grid.

**Cause.** Every plan was made again, and the refusal from `values/14` spared no run under way.

**Fix.** An input that has a plan of 0.4.0 is planned without that refusal, and warns of it. At first it kept the old plan,
which an edit lost (`last3/01`).

**Cost.** The overlap is counted twice, as it was.

**Test.** `tests/runs/test_what_0_4_0_began_goes_on.py`, on a folder that 0.4.0 wrote.
