# An older sum behind a mask makes a temperature a total

**Since 0.8.0**, what was left open here is ended: see [Asking about stale labels](../asking-about-stale-labels.md). The rest of this file describes 0.7.0.

`standins53/03`

**Found by** an independent tester (a model) of the mends to the stand-in. It is a regression since 0.6.0, and came with
[the fix for masks](clients50-01-a-masks-sum-made-a-total.md).

**How it shows.** After `cdo daysum r.nc d.nc`, `cdo gtc,1 -timmean d.nc wet.nc` and `cdo mul wet.nc td.nc`, daily mean temperatures are refused
for a 6-hourly output as a sum. In a daily one they are held, not interpolated, and the job exits with 0.

**Cause.** CDO keeps the mask's history. Its `timmean` is left out, so the older `daysum` is the last statistic.

**Tried.** [Reading the whole history if it has a product and only one sum](../paths/a-lone-sum-may-be-the-datas.patch). On real runs that
mended this. But `cdo mul wet.nc d.nc`, the totals times the same mask, then came as 60.5 mm for 72 in silence, where they are now right.
The two histories show the same statistics. Not tried: telling them apart by units, since degree-days are totals in kelvin.

**Remedy.** Put the data first in `mul`. That was tried on a real run, and keeps the data's name and units too.

**Test.** `test_an_older_sum_that_went_into_a_mask_makes_no_total`, an expected failure in tests/known_issues/test_histories_of_cdo.py.
