# Run identity

## The problem

In 0.3.0 nothing stored said which run it was of. A scratch disk from another experiment had its values
served. A started copy of a live folder displaced the original's brokers in 11 of 17 tries, since it had the
token and the brokers' cards. A run whose folder was removed wrote into the next folder of that name.

## Why the token is not the identity

A copy has the same token, and users of `gridlink broker` give one token file to run after run. Machines
that share no folder have nothing else in common before they meet, so there the coordinator makes the
identity and judges each disk as its broker enlists. A hash of the token is still stamped, so that a disk of
another token is refused before etcd is started on it. Such machines of 0.3.0 must come to one identity
without meeting, and use that hash.

## Copy or move

The search that was chosen here has since given way to [a seal](sealed-folders.md).

No byte tells them apart. These options were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| The path alone | A rename would be a copy |
| The inode alone | A move to another file system would be a copy. Its recording, and disks outside the folder, would be refused |
| A new identity for each job, with the chain kept | Ranks of a synced run outlive a restart of all brokers. And a copy would take over a disk that both folders link to |
| Look for the original, where it was and among its neighbours. Failing that, a new inode on the same device means a copy | Chosen |

One case is left. A copy on another file system, whose original has meanwhile left its parent folder, is
exactly a moved folder, and keeps the identity. So are two copies there of an original that was removed,
unless they are neighbours.

## Whose word makes a copy

Where machines share no folder, the coordinator first judged by its own disk. A copy then kept its original's identity
once in three whole test runs: a disk is stamped at its first shard or at the next look, half a second on, and the
coordinator's had had neither. An empty disk would have done the same. And one seed restored with `cp` would, if
elected, have made a new run of the records and refused all the other disks.

So an unstamped disk that is copied says so, and the seeds decide together before any broker is let in. One seed of the
run itself keeps the identity, which in a usual start is the coordinator, so nothing waits. Stamping sooner would only
have narrowed the first gap.

## A folder that goes away

Checking the name before each write leaves a gap, and needs a check at every writer. Instead a held
`RunFolder` keeps the token's file open and asks the kernel where that is, so every path follows a move,
and leads nowhere after a removal. A moved run so stops in good order, and resumes from its new place.
etcd is given a path once, so a seed that runs it leaves within half a second instead.

## Locks

Lustre's manual says that `localflock` makes locks coherent on one node only. No probe from one node can
show that, so the mount's options are read. None of Lustre, GPFS and DVS was at hand: the tests imitate their
error numbers and mount options.
