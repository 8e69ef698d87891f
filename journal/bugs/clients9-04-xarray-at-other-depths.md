# An xarray put on other levels was taken

`clients9/04`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Depths of 100, 500 and 4000 m passed for the run file's 5, 15 and 30 m. So did a list of the right levels from the bottom up.

**Cause.** A put was checked only for the order of its levels, and a list not at all.

**Fix.** The rule for forcing files now serves puts too. It looks only at the dimension's own coordinate, since another may be a thickness. A list's scalar coordinates are
gathered, and checked in the same way.

**Cost.** A run file whose levels are off by over a tenth of their spacing must be corrected, or the coordinate dropped.

**Test.** `test_a_put_on_other_levels_is_refused_whole_or_level_by_level`.
