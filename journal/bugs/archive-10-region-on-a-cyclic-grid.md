# `--region` was refused across a repeated column

`archive/10`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** Europe could not be cut from a grid of 0 to 360.

**Cause.** Both copies of the column counted as inside.

**Fix.** Across the ends, only the least masked of like columns counts.

**Cost.** None.

**Test.** `test_a_region_may_lie_across_repeated_columns` in tests/apps/test_archive_keeps_its_meaning.py.
