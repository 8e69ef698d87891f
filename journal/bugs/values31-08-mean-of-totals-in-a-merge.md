# A mean of totals passes as a merge's later variable

**Since 0.8.0**, what was left open here is ended: see [Asking about stale labels](../asking-about-stale-labels.md). The rest of this file describes 0.7.0.

`values31/08`, open in part.

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** 16 mm was put for 496.

**Cause.** `cdo merge` keeps only its first file's history, and does not say how many variables that file had.

**Fixed** where the merge's own command takes a mean of every file, as in `merge -monmean a.nc -monmean b.nc`. It costs
nothing. Test: `test_nor_is_it_in_a_merge_of_means_alone`, which was seen to fail without it.

**No fix is possible for the rest.** We ran `monsum j.nc z.nc`, `monmean i.nc m.nc` and `merge m.nc z.nc o.nc` twice under CDO
2.1.1. Once the rain was in `i.nc`, after the temperature, and once in `j.nc`, before the snow. The two results had the same
variables in the same order, and the same attributes, times, bounds and history. Only the values differed: 1 mm and 31 mm.
The second is the usual way to prepare forcing, so it cannot be refused. Give the stand-in the files unmerged.

**Test.** An expected failure in tests/known_issues/test_histories_of_cdo.py.
