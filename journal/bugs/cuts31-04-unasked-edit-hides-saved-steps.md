# An edit that nobody asked for hid saved steps

`cuts31/04`

**Found by** an independent tester (a model) of the fixes to cuts, detaches and guests.

**How it showed.** After `--remask` under 0.6.0 and an upgrade, a reader that ran alone got `PeerStalled`. No release had this.

**Cause.** The fix of `operator/14` made an edit at the first start. After any edit, saved steps wait for their producer to
join (`experiments/21`).

**Fix.** The edit waits for a rewind that opens such a mean again, after which the producer has to put anyway.

**Cost.** It is still made at once if the run rewinds by itself, if it had such a rewind under 0.6.0, or if only the folder's
old format shows that a twin is missing. The alternative there is a wrong mean, so those runs meet `experiments/21`.

**Test.** `test_a_mean_that_a_rewind_opens_again_has_the_cells_of_both_masks` in `tests/runs/test_masks_that_an_edit_owes.py`.
