# Snapshots that xarray had added were taken for CDO's means

`standins51/02`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of the fix for
means of labelled snapshots (`clients40/04`).

**How it showed.** xarray added snapshots that said `time: point` to daily means, and CDO then cut a box. They came 12 hours late.

**Cause.** xarray writes no line of history, and is known only by its coordinates' fill values, which CDO drops.

**Fix.** The history overrules the label only for the file's first variable, and only if no newer command has dropped any.

**Wrong guess.** That every variable went through the statistic if that is the newest command. xarray can write with no fill values.

**Cost.** Means that say `time: point` in a later variable pass for snapshots again, as in 0.6.0.
The two kinds of file look alike. That is a further case of `clients40/04`, with an expected failure.

**Test.** `test_snapshots_that_xarray_may_have_added_stay_so_after_cdo`,
in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
