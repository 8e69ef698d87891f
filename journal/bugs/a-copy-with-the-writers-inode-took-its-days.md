# A copy that was given the writer's freed inode took back its days

**Found by** a whole run of the tests, in which `test_so_does_a_copy_of_one_that_has_just_moved_to_another_disk` failed once. It is `links41/01`'s kind.

**How it showed.** A run's folder moved to another disk, and was copied back. A rewind of the copy moved two of the original's valid days to `rewound/`.

**Cause.** The note that a folder has written an outside archive was named by its inode alone, and ext4 had given the copy that inode.

**Fix.** The name has the inode's generation too. NFS gives none, so it stays open there with `links41/01`.

**Cost.** None.

**Test.** `test_a_folder_that_is_given_the_writers_freed_inode_has_not_written`, in `tests/apps/test_archive_that_nobody_goes_on_with.py`. It was seen to fail without the fix.
