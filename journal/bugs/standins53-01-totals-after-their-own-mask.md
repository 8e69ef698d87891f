# Totals are interpolated as the second factor after their own mask

**Since 0.8.0**, what was left open here is ended: see [Asking about stale labels](../asking-about-stale-labels.md). The rest of this file describes 0.7.0.

`standins53/01`

**Found by** an independent tester (a model) of the mends to the stand-in. 0.6.0, which did not read the history, does the same.
Between the two it was right for a while, until [the fix for masks](clients50-01-a-masks-sum-made-a-total.md).

**How it shows.** After `cdo mul -gec,1 -daysum r.nc d.nc`, where `d.nc` holds daily sums that say `time: mean`, a day's 72 mm came as
60.5 in a daily output and as 278 in a 6-hourly one. The job exited with 0.

**Cause.** CDO keeps only its first operand's history, and that is the mask's. Its sum is left out, so nothing shows the data's.

**Tried.** [Reading the whole history if it has a product and only one sum](../paths/a-lone-sum-may-be-the-datas.patch), other than `timsum`.
On real runs that mended this and [`standins53/03`](standins53-03-a-masks-older-sum.md). But daily *means* in mm, times the same mask, were
then held in silence (3.0 for 2.52), and refused for a 6-hourly output. Four cases of tests/bindings/test_totals_and_means.py failed too.

**Why no rule can tell.** The two files have the same label, units and bounds, and histories that differ only in a file's name. So a refusal
would catch the means too, which 0.6.0 took rightly.

**Remedy.** Put the data first in `mul`, or give the totals the `cell_methods` `time: sum`. Both were tried on real runs.

**Test.** `test_totals_stay_so_as_the_second_factor_after_their_own_mask`, an expected failure in tests/known_issues/test_histories_of_cdo.py.
