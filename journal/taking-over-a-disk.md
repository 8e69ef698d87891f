# Taking over a disk whose broker may still run

## The problem

Under Slurm, a broker with a shard's last copy was replaced once its file lock was free, and its heir wrote in the same data folder.
[lost-nodes.md](lost-nodes.md) gives the reason: "a broker holds its lock for as long as it can use that disk". That was a wrong guess.

- An NFSv4 client that loses its lease gets `EIO` only on the file whose lock was lost (Linux's `fs/nfs/nfs4proc.c`, `NFS_LOCK_LOST`).
- Lustre's eviction revokes a client's locks, and does not end its processes.
- BeeGFS keeps locks on one node by default, so every silent broker on another node passed for dead.

So after a partition healed, two brokers could write one folder. Both number their files from the same last one, and the old broker's
snapshot replaced its heir's. The next job after an unclean end had the same fault. All this comes from reading: no NFS, Lustre or BeeGFS
server was tried. The tests pause real brokers, replace their lock files, and let them go on.

## Options

| Option | Verdict |
| --- | --- |
| Check the lock before each write | A broker can lose it between the check and the write |
| Rename the data folder | An NFS client goes by file handles and cached names, and would go on writing in it |
| Copy the folder | Safe, but a month of kept steps is 280 GB for each copy of a large job |
| A new folder for every process | One rule, but every crash and every job would pay a link for each file, and rename files under a running backup |
| **Link the files into a new folder, unless the last process is known to have ended** | Built |

A process is known to have ended if it said so, by emptying its lock file, or if it ran on this host and its socket is closed.
A broker syncs that file as it starts. An NFS client would otherwise hold the first write back, and for that long the broker would seem to have ended.

Links are safe only if no file is ever rewritten. Each kind was checked.

| File | How it changes | The heir |
| --- | --- | --- |
| A shard's log | Appended to, into zeros that were written ahead. Each process begins a new one | Links it |
| A file of blobs | Written once. None is reused, cut short or has holes punched | Links it |
| A log of digests | As a shard's log | Links it |
| A mark | Overwritten in place | Copies it before the logs, so that it is not ahead of them. A torn read is repeated |
| `records` | Replaced whole | Copies it |
| The lock file | Emptied at an orderly end | Makes a new one, so it waits for no lock and the old broker cannot vouch for it |

Writing ahead of a checkpoint is an ordinary append. A linked log may still grow. A reader could then find zeros, and a sound record after
them, and take the log for damaged. It now looks at the hole again, which settles it, since a record follows only one that is on disk.

## Stopping the old broker

Brokers already checked after each append that the file still had its name. So the heir removes the old names before it reads, and a broker
looks for a later heir after it has made a file. On a file system that answers from no stale cache, the old broker can then confirm no
write that the heir lacks, and an append costs nothing more. Removing the old names also clears the old folder away at once.

The first design had the coordinator's record give the heir its number. A job's first broker has no coordinator yet, so the number comes from
the disk: making the draft's folder reserves it, and a later heir renames an earlier draft away. A test that lets a second heir in before each
step found that the loser failed with a plain `FileNotFoundError`. Its launcher would have started it again, to take the disk back.

A launcher that restarts its broker in place passes on the folder's number. Without that, a lost node's restart would oust its own heir.

### A cached name

That check of the name was not enough. With two FUSE mounts of one folder, each caching names and attributes for 60 s as an NFS client does,
the old broker confirmed 100 of 100 appends after the takeover. Any whose record came after the heir's reading would be lost, if Slurm had
given up the nodes of both holders while they lived on.

| Option | Verdict |
| --- | --- |
| Rewind whenever Slurm gives a node up | It would end the job of every run that does not rewind, and do nothing for the next job |
| Let the heir wait until the caches have expired | Safety would rest on a clock, and on a mount option |
| Keep a second link, and let the old broker count the links | `cp -al` of a live run would stop its brokers |
| Mark the file by its execute bit | So would `chmod -R 755` |
| **Make the file read-only before linking it** | Built. The same trial confirmed no append |

A client caches a name, but a write outdates what it knows of the file itself. In Linux's NFS client, `nfs_writeback_update_inode` takes the
attributes from the reply or marks them invalid, and `nfs_getattr` then asks the server. So the check that follows each append sees the mode,
with no further call. The look for a later heir opens a folder, which `nfs_lookup_verify_inode` revalidates unless the mount has `nocto`.
The digests' writer now asks for the mode too. That should cost NFSv4 a round trip for each of its synced writes, and was not measured.

It also ends a loss on file systems without links. An heir that crashed just after renaming its draft left copies that counted, while the old
broker went on appending to the originals.

### Edits and copies

An edit of the run file empties the disks before any broker starts, so it takes over those in doubt itself.

A link changes a file's change time, by which a restored backup is recognised. So the heir renews the dates of files that were not copies.

## Two silent holders

Two holders that are cut off from the coordinator together still reach each other, and no put goes through the coordinator. `both_lost.m` now
has that, and loses an acknowledged put without a rewind (`no_rewind`).

| What is known | What happens |
| --- | --- |
| Slurm has taken the nodes from the job, or the brokers ended in good order | Heirs go on from the disks |
| The shard is synced, and one holder has ended | The other can acknowledge nothing, and is replaced too |
| Both are only silent, and the run rewinds by itself | Heirs take the disks, and the run is rewound. That waits for `timeouts.lost`, or until the locks are free |
| Both are only silent otherwise | Status 75 after `timeouts.lost` |

The last row is a loss against 0.7.0, which went on once the locks were free. Going on was considered, since the check after each append stops
the old holders. But that rests on how each file system caches, and none of those in question has been tried.
The loss is small at a real centre: Lustre frees a dead node's locks after 150 s, and NFSv4 after 90 s, while `lost` is 60 s.

A free lock remains a hint. It lets ranks double up, or a rewind begin, before `lost` has passed. Neither needs the broker to be dead.

## The coordinator's records

A Slurm job keeps them in SQLite, in the shared folder. SQLite says that its write-ahead log does not work on a network file system, since the log's
index is a mapped file.

| Option | Verdict |
| --- | --- |
| The rollback journal | Supported there, but it rewrites the file in every commit. A backup of a live run would more often be torn. Not measured |
| **`locking_mode = EXCLUSIVE`, which keeps the index in memory** | Built. A Slurm job has one seed, so nobody else needs the file. A commit no longer syncs the index |

An exclusive connection never looks for others' changes, so an old first node that had lost its lock would write over the next job's records. The
seed's heir therefore replaces both files by copies. The old broker also makes no commit once its disk has an heir, or it could win the next election.

At first, the checks before a job's start still opened the store itself, before the takeover. Closing it empties the log, under an old seed that
may go on writing there. They now read a scratch copy. A command that writes a stopped run's records, as `rewind` does, takes them over if any
broker is in doubt, and opens them exclusively. Only an edit's draft, which is a new file, and brokers that share one host use the mapped index.

No mount option shows that BeeGFS keeps its locks on one node. So the step that tries the networks also has the last node look at a lock that the job's
script holds. That adds no step to a job's start.

## What is not fenced

- Slurm's word that a node is down is taken for its death. If its brokers live on, the checks after each write stop them from confirming
  anything on disk. A file system that caches names and keeps no modes can delay that. So could NFS mounted with `nocto`, which is now refused.
- The etcd member in `data/NAME/etcd/` stays where it is. It belongs on a local disk.
