# A region got the whole globe's strays

`archive/16`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** Its rim had 9 where the whole archive had 1.

**Cause.** The archiver joins with the region's cells, so every other source was a stray.

**Fix.** `--region` is refused with `strays` or `conserve`, before the archiver joins.

**Cost.** Such a command must drop one of the two.

**Test.** `test_a_region_does_not_gather_the_strays_of_the_globe` in tests/apps/test_archive_keeps_its_meaning.py.
