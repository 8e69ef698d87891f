# A copy that got its original's old inode spoke for it

`links41/01`

**Found by** an independent tester (a model) of [the fix](jobs32-04-a-backup-in-its-originals-old-place.md) of `jobs32/04`.

**How it showed.** A machine's folder was moved to another file system, copied back to its old place, and started in the new one. `detach` and
`down` on the unstarted copy acted on the live run.

**Cause.** ext4 gave the copy the inode that the move had freed. With its original's path and inode, it passed for the folder that had last started.

**Fix.** A start also records the inode's generation, which a file system changes when it uses an inode again. It is believed only on local
file systems, and only if both numbers are known, so no live run's own folder is shut out.

| Other ways, not built | Why not |
| --- | --- |
| The change time of a file in the folder | `chmod -R`, or a backup by hard links, would shut a live run's folder out |
| The folder's time of birth | Python has no `statx`, and NFS clients of one server differ in whether they give it |
| NFS's own file handle, by `name_to_handle_at` | It has the generation, but also names the export, so a login node that mounts another would be shut out |
| The token's inode too | A copy may be given that one again as well |

**Cost.** One `ioctl` when a folder is asked for its run, and one more number in `run.json`.

**Test.** `test_a_copy_that_is_given_its_originals_freed_inode_greets_no_run`, in tests/launch/test_folders_name_their_run.py, seen to fail without the fix.

**Still open.** An NFS client is not told the generation, though its server may use an inode again. And a folder has none on record until this
release has started it. The expected failure is in tests/known_issues/test_commands_and_backups.py. That for
[the archive](a-copy-with-the-writers-inode-took-its-days.md) is in test_archives_out_of_reach.py.

**Later.** The [seal](../sealed-folders.md) has ended what was left, on NFS and in folders of earlier releases too.
