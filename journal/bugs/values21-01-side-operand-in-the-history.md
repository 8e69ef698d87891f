# A mean in CDO's history shifted snapshots

`values21/01`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** After `cdo sub x -timmean x` or `cdo runmean,3`, snapshots with bounds were blended, half a step off.

**Cause.** It came from the fix of archive/13, which took any mean in the last command for the file's own, and moved the
record to the middle of its bounds.

**Fix.** An operator past the command's first file counts only if the records are at least half as long as its period. A
mean of snapshots that is dated in the middle half of its bounds keeps its date.

**Cost.** None to speak of.

**Test.** tests/bindings/test_totals_and_means.py, `test_snapshots_keep_their_dates_beside_other_means`.
