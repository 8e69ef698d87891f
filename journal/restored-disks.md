# Restored disks, and machines that have not come

Three mishaps have the same bytes as ordinary events, so each needs one fact from the user. A fourth needed only a second file.

## Leftover voters undid a restore

A restored seed looks like one that has missed a job, and must catch up. Two voters that were left from the undone job therefore outvoted
it. `adopt --restored` now marks a voter's note.

| Option | Outcome |
| --- | --- |
| A flag: unmarked voters leave | It must be cleared, and then the third restored seed, if late, sends the other two away |
| A count of restores, where the higher wins | A second restore of one backup has the same count as the first one's leftovers. An older backup has a lower count |
| The time of the mark | Safety would rest on clocks |
| Wait for all three marked seeds | One lost machine would block the restore |
| **A count, a random mark for each voter, and a flag until the first quorum** | Chosen |

The count is part of the etcd members' certificate, so members of two restores never meet. The backup's voters agree on it with no word
between them. The marks tell a second restore of one backup from a late seed of the first. The flag says which side must leave. A marked
voter passes on no news of the undone job's seats, so leftovers cannot find each other through it. Once the restored voters have a quorum,
an unmarked one catches up as any old disk does.

## One disk is lost, and the other is restored

What is left equals an earlier power cut. The mark records the last generation that the folder's disks had. If a shard's only source is such
a disk, with no clean end, the coordinator records that the run needs a rewind, and every rank is refused until then.

To call the shard lost was the first idea. But a lost shard cannot be rewound while brokers run, and machines that share no folder have no
other way to rewind. Since the mark names a generation, it never has to be cleared: later writes are past it.

## All three seeds lose their disks

`--share` already made a new run wait for every machine, but only the launchers waited. Now ranks wait too, and `broker --machines N`
gives the number where there are no shares. Under Slurm all brokers share a folder, which shows every disk before any starts.

## A damaged stamp

The plan was to treat the disk as bad, and refill it. That gives up a sound copy of the steps for want of 100 bytes, and with two
damaged stamps it could give up both. So the stamp has a digest and a copy, as carryovers do, and a broker mends either from the other.
A disk with no sound stamp is still refused, since it may be another run's.
