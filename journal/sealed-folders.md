# Sealed folders, and the list of starts

## The problem

0.7.0 inferred whether a folder was a copy: from its inode, the inode's generation, its device and path, and a search of its
neighbours. Each rule had a gap, and each gap got another rule. Four were left.

- On NFS, which gives no generation, a copy with its original's freed inode could `down` or `detach` the live run.
- A copy of a folder that had just been restored could not find its original, and took its archive.
- A restored folder could not say which days of an outside archive it had never written.
- A backup from before a rename counted as a copy, and was refused its own archive.

All came from one question doing two jobs. "Is this the same run?" decided both the `run_id` and who may move files.

## The rule

Two facts are recorded.

- **The seal.** Each start makes a new empty file, and the manifest records its inode and birth time. If they no longer match, the
  folder was written anew, whatever the cause, and it draws a new seal name. Only a folder that has started under its seal reaches brokers.
- **The starts.** The coordinator's record lists every start and rewind. A backup lacks the later ones.

The `run_id` now only keeps two runs' brokers and disks apart. So it may err towards a new one, and the search could go.

## Options

A model tried every order of start, day, cut, crash, rewind, rename, copy, restore and move, over three places and one archive.

| Design | Outcome |
| --- | --- |
| Keep only the last start with the archive | A copy moves its original's valid days |
| Ask at each new path and each rewind | Safe, but it asks in plain use |
| The list of starts, with no seal | A copy that rewinds moves its original's days |
| **The list and the seal** | Chosen |

## What building it changed

| Found | Change |
| --- | --- |
| `cp -a backup/. run` keeps the inode and birth time of a file that is there already | The seal's file has a new name at each start |
| `cp -al` shares the seal's file | The folder's own inode is recorded too |
| A snapshot of a file system has every inode and birth time | A folder is not sealed if another with the same intact seal lies at its recorded path |
| With no birth time, `chmod -R` on a live run would shut its ranks out. This had ruled the change time out before | A new change time does not count while a broker holds its lock in the folder, and both inodes match |
| Clients of one NFS server differ in whether they give a birth time | Both times are recorded. The birth time is compared if both sides have it |
| Through FUSE or SMB, inodes differ between clients | Only the time is compared there |
| `adopt` seals a copy whose cards still name its original's brokers | The manifest says that it has not started since |
| Without the search, a copy whose data folders are links could share them with a renamed original | A copy elsewhere on the same file system is refused if it has such links |

`crossing` kept the disks of a copy on another file system from being mixed with its original's. The jobs that each shard records
do that already, so it was deleted. To stamp disks with the seal name instead would have refused an old disk after any restore.

An unclean start cannot say where it begins for a reader, since the coordinator does not know the readers' cursors. It records the last cut,
and each writer records its own next read.

Where machines share no folder, the run's seal name is in the coordinator's record. It stays if any seed's folder has the seal name that its
last card had. A coordinator with no such seed waits for all three, for up to 10 s, before it draws another.

The list grows by about 35 bytes a job, and is never cut. It travels with the run's record, as the list of rewinds does.

Not tried: NFS, Lustre and GPFS themselves. The tests take the birth time away on ext4.

## What testing with real tools changed

| Found | Change |
| --- | --- |
| `down` on a copy made by `cp -al` or `cp -as`, or by `cp -a` where `data/` is a link, ended the live run's brokers and gave 0. The seal guarded only greetings, and `down` also signals whoever holds the folder's locks. `rewind` hung | A folder that was made anew is refused if brokers seem to run in it |
| `find -empty -delete` removed a live run's seal, which shut out its ranks and `status` | While a broker holds its lock in the folder with the recorded inode, the folder counts as sealed. This replaces the narrower rule for `chmod -R` |
| A folder of 0.7.0 was moved to another file system and copied back by `cp -r`. It got its freed inode at the first try, and counted as sealed | The inode's generation, which that release recorded, is compared again, for such folders only |

With no birth time, `chmod -R` on a stopped run still breaks the seal. A file handle from `name_to_handle_at` might tell that from a copy with
freed inodes. It was not built, since it matters only on file systems that were not at hand to try it on.

## An earlier release's folder

It counts as sealed if its recorded inode and generation match, and its manifest was not born after its last write. Its first seal name is then the
name by which its archives know it. `launch/upgrade/folder.py` is the one place for steps that convert a folder. The format number is raised
last, so a crash repeats them.

With neither birth times nor generations, a copy by `cp -r` on its original's freed inode passes that test. It could then greet the original's next job.
No better test is needed: brokers of this release start only under a seal, so a folder that an earlier release last started greets nobody. `adopt` seals
without a start, and so records that its brokers are still the old ones.
