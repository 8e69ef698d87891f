# `gridlink weights` reported a false error for a target with a halo

`values/13`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** It printed an error of 100% for a sound map, and wrote a `frac_a` of 2.

**Cause.** What was delivered was added up over every copy of a target cell.

**Fix.** Repeats count once.

**Cost.** A search for the target's repeats.

**Test.** `tests/plan/test_poles_bands_and_seams.py`.
