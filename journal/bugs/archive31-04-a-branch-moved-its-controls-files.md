# A copy in its original's place moved that one's files

`archive31/04`

**Found by** an independent tester (a model) of the fixes to archives and recordings. It came from the fix of archive/09.

**How it showed.** The copy was rewound, and given its own `--out`. Eight of the original's ten days went to `rewound/`.

**Cause.** With its original out of sight, it passed for a restored backup, and so for the folder's owner.

**Fix.** The note of each `--out` has the inode of the run's folder that wrote there. Any other folder leaves it alone, and warns.

**Cost.** A truly restored run, too, leaves such a folder alone, until it has written there again.

**Test.** `test_a_copy_in_its_originals_place_leaves_that_ones_archive_alone` in
tests/apps/test_archive_that_nobody_goes_on_with.py.
