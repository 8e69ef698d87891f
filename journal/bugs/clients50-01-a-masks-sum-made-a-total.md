# A sum that went into a mask made the data a total

`clients50/01`

**Found by** an independent tester (a model) of the clients. It was a regression since 0.6.0, which did not read the history.

**How it showed.** After `cdo ifthen -gtc,0 -timsum ice.nc sst.nc`, daily means with time bounds were held, not interpolated, and the
job exited with 0. For a 6-hourly output they were refused.

**Cause.** [The mask was taken out of the command](values43-03-cdo-history-with-a-mask.md) only for records with no bounds.

**Fix.** It is taken out once, where the history is read. So is a comparison, such as `gtc,0`, that a `mul` has followed, since
`mul -gtc,0 -timsum ice.nc sst.nc` had the same fault. The count of a mask's operands now knows `ifthenelse`, brackets, and operators
that read no file, such as `topo`. Without that, `ifthen -gtc,0 -topo -monsum` would have lost its true sum.

**Rejected.** Dropping the lines that are older than a comparison. After `mul -gec,1 m.nc m.nc` they tell of the data too.

**Cost.** None.

**Test.** `test_a_sum_that_went_into_a_mask_makes_no_total` and six of `TOTALS`, in tests/bindings/test_totals_and_means.py.
The first, and two of the six, were seen to fail without the fix. The others guard what it must keep.
