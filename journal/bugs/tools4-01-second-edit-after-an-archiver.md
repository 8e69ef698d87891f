# A second edit gave a model the archiver's quantity

`tools4/01`

**Found by** an independent tester (a model) of the fixes for stored runs and edits.

**How it showed.** One edit made the archiver's `x` a square. After a second, a program in the archiver's place got the open
mean of the old `x`, in K, where its run file said K2.

**Cause.** The first edit marks the old fields as the archiver's, so that a model's client renames those that do not fit
(`edits2/03`). The second edit dropped that mark.

**Fix.** The mark stays for as long as those fields do.

**Cost.** None.

**Test.** `test_nor_after_a_second_edit` in `tests/apps/test_model_after_an_archiver.py`.
