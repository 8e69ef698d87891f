# A spare copy with the freed inode passed for a restored run's original

`tools50/04`

**Found by** an independent tester (a model) of the operator's tools. It is [`links41/01`](links41-01-a-copy-with-its-originals-old-inode.md)'s kind.

**How it showed.** A run's folder was removed, its backup was copied once beside it, and then restored. The restored run became a copy, and was refused its archive.

**Cause.** ext4 had given the spare the freed inode, and the search for an original went by the inode alone.

**Fix.** For a folder in the run's own place, it heeds the inode's generation too, which proves that the spare is not the folder that last started.
At first every search did, so [a copy missed a restored original](links51-02-a-copy-took-a-restored-runs-archive.md). It stays open where `links41/01` does: on NFS, and for a backup by 0.6.0.

**What is left** was shown on real runs by an independent tester (a model) of moved and restored folders. After a backup by 0.6.0 was restored, a copy with the freed
inode started first and took the archive in silence, on local ext4. Running one job of the restored run before copying it was tried, and avoids that.

**Cost.** One `ioctl`, if such a folder is found.

**Test.** `test_nor_is_such_a_copy_the_original_of_a_restored_backup`, in tests/launch/test_folders_name_their_run.py, seen to fail without the fix.
The backup by 0.6.0 has an expected failure in tests/known_issues/test_restored_folders.py, which passes if the generation is recorded.

**Later.** The [seal](../sealed-folders.md) has replaced the search for an original, and with it what was left of this.
