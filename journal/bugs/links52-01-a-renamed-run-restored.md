# A renamed run that is restored from an earlier backup is refused its archive

`links52/01`

**Found by** an independent tester (a model) of moved and restored folders.

**How it shows.** `cp -a run bk; mv run prod`, a job, and then `rm -rf prod; cp -a bk prod`. The next job fails, since "out has files of sea
from another run", and the abandoned days stay there. A rewind after a restore and a renaming does the same. Nothing is lost.

**Cause.** The folder has another name than it records, and is not the folder that last started. So it becomes a run of its own.

**It is partly a regression.** 0.6.0 went on. So did this release where the file system gave the folder its old inode, as a quiet ext4 does,
until [the inode's generation was heeded](links51-02-a-copy-took-a-restored-runs-archive.md). That fix stays: without it, a copy with the freed inode
takes a run's archive in silence.

**Not tried.** Making a new run only if another folder with the nonce is in sight. The original may be out of sight.

**Remedy.** Restore the backup under the name that it was taken from, run one job, and then rename it. That was tried on real runs, also after the refusal.

**Test.** `test_a_renamed_run_is_restored_from_a_backup_that_has_its_old_name`, an expected failure in tests/known_issues/test_restored_folders.py.
It passes if the generation is not heeded.

**Later.** The folder still gets a new `run_id`, but archives and recordings now go by the [seal and the list of starts](../sealed-folders.md).
