# A get refused views that 0.4.0 filled rightly

`numbers/01`

**Found by** independent testing by a model. A developer (a model) then ran 5,848 pairs of an array and a view through the gets of both releases.

**How it showed.** 266 pairs that 0.4.0 filled rightly raised `UsageError`: `sst.squeeze()` with nothing to squeeze, `np.ma.atleast_2d(sst)`, and `sst.view()` or
`np.ma.asarray(sst)` if the values of `sst` came from a masked array, as from netCDF. So did `sst` itself if a view of it was older than its first get.

**Cause.** The fix of `clients1/13` refuses a mask that anything else refers to, unless the array looks like a view. These views have no reference to `sst`, and
look just like `np.ma.array(values, mask=land)`.

**Fix.** Before such a refusal, the get looks for the masked arrays that share both its values and its mask. If they account for every reference to the mask,
nothing else can see it, and the get goes on. An earlier search of the process was undone (`values3/03`), since an array that it missed gave a wrong answer.
Here one that is missed leaves a reference unexplained, so the get is refused as before.

**Cost.** The search took 4 ms in a small process, and 21 ms in one with 119,000 objects. It is made only where the get used to be refused: once for a view that is kept,
and at each change of the missing cells for one that is made anew.

**Tests.** `test_a_mask_that_only_views_share_is_set`, and against too wide a fix `test_views_do_not_hide_another_array_that_shares_their_mask`. Both fail without it.
The test that expected an early view to be refused now keeps a view of the mask alone, which still is. In the table, all 266 now pass, and the same 138 lent masks are refused.

**The same mistake elsewhere.** Both releases were also compared on real brokers in these ways, and no other refusal was unplanned.

| Input | Differences |
| --- | --- |
| 6,198 puts: plain, masked, strided, foreign and xarray, on six tiles | 247 xarray puts without longitudes and latitudes are now refused as unclear, as the changelog says. For that, 130 that arrived wrong are now right or refused |
| Some 25 real grid files, as source and target of each method, with totals, `fill` and `strays` | The angles of four cells round the pole of SCRIP's POP grid. And `bilinear` from LMDZ's polar row, whose error in a smooth field fell from 0.04 to 5e-8. Both are in the changelog |
| Their two maps, and eleven of the files as forcing | None |

**Since 0.6.0.** The search for views [is gone](../handlers-at-waits.md). Such a get is refused again, and its message says to give `sst[...]`.

**Replaced** by [one rule for masks](../masks-in-out.md), which ends what was open here. Its tests are in tests/runs/test_masks_in_out.py.
