# An archived mean lacks the cells that dried during it

`level/05`

**Found by** an independent tester (a model), with random chains of edited jobs.

**How it showed.** A cell was wet for one day of three, and is missing in that file. A model with no mask gets its mean.

**Cause.** The archiver joins with its source's present grid, and a consumer's mask holds from its next read.

**Open.** It could join with no mask, but then `fill` would reach land, and blank or repeated cells would count. A union of the masks
avoids that on land that was never wet, but must be kept from job to job.

**Test.** `tests/known_issues/test_masks.py`.
