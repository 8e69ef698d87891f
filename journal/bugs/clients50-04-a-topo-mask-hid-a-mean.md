# A mask from `topo` hid a mean

`clients50/04`

**Found by** an independent tester (a model) of the clients.

**How it showed.** After `cdo ifthen -ltc,0 -topo,in.nc -setday,1 -monmean in.nc`, the means passed for snapshots, and came half a month early.

**Cause.** The mask was taken to reach to the first file. `topo` reads none, so the data's operand was cut out with it.

**Fix.** That of [clients50/01](clients50-01-a-masks-sum-made-a-total.md) knows the operators that read no file.

**Cost.** None.

**Test.** The last case of `test_masked_means_are_asked_about`, in tests/bindings/test_totals_and_means.py. It was seen to fail without the fix.
