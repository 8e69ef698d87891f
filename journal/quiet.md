# Quiet machines, checkpoints and the start

Under a global sum every rank waits for the busiest machine. On one-core machines an idle seed took 27% of its core,
and any other broker 4%. All figures below are single runs on one shared 32-core host, whose cores are two to three times
as quick at this work. [Separate machines](separate-machines.md) came later.

## Idle

`python -m benchmarks.idle`, in percent of a core, with the turns on a core in a second. Each row is a process of its own.

| Process | Before | After | What changed |
| --- | --- | --- | --- |
| A broker | 1.2 (32) | 0.3–0.4 (8–11) | Ticks come in threes from 0.4 s after the last message for a shard. Heartbeats go one way, and often to only one partner. The folder is looked at every 3 s |
| A seed's broker | 2.1 (85) | 0.5 (14) | The same, and it no longer reads the pulse from the store |
| The coordinator's | 3.2 (125) | 0.9 (29) | The same. It still ticks ten times a second |
| etcd and its relay | 8.0–10.3 | 2.2–2.7 | See below |
| A supervisor | 0.8 (12–18) | 0.08 (2) | It wakes on SIGCHLD, and its broker holds the question about restarts until there is one |
| A rank | 0.02 (1) | the same | Nothing. Its thread saves noted reads once a second |

The broker's three changes were not measured apart. etcd's were:

| A follower's etcd and relay | Percent |
| --- | --- |
| Four pulses a second through the store | 8.0 |
| Pulses straight to the seeds; the disk's mark every 3 s | 4.2 |
| Heartbeats every 80 ms, not 40, with the same election timeout | 2.9 |
| The database's batch every 2 s, not 0.1 | 2.7 |
| **Heartbeats every 150 ms, and a timeout of 750** | **1.9** |
| 500 and 2,500 ms, not kept | 1.4 |

The price of 750 ms is that a lost etcd leader stalls the store for 0.95 s in the median, where it was 0.65. A silent
machine takes 1.4 s to be found, so only a seed that is killed shows it. uvloop in the relay gained nothing, and in
five runs of five one member was left out until it was replaced. The cause was not looked for.

A dead broker is still reported within a second, by the partner that it beats to often. If that one dies with it, the
others take 1.9 s, as does a cut between a broker and one of those others.

Two changes are by arithmetic alone. Keepalives on 1,000 idle connections are 1,300 packets a second for a seed, so they now
come every 25 s at that size. A spare asked ten times a second, and its answer now waits for a second while no machine is missing.

## Checkpoints

A shard's state now says which checkpoints each life has taken. Only the last rank of a shard to take one goes to the
coordinator, with the lives of all. So there is no timer, a failover loses no mark, and the checkpoint is still complete
when every rank has returned. The answer skips the pause between batches, and goes ahead of the broadcast.

Not chosen: returning before the coordinator has committed. A rank that joins again would then have to ask every shard
of its component, and wait for any that is moving, and `down` would have to gather marks first.

## The start

`python -m benchmarks.scale_coordinator` has the real coordinator, 1,000 stand-in brokers and a modelled clock, which charges
nothing for bytes. Brokers start within 1 s, ranks within 3 s more, and sketches take up to 2 s. The simulator was tried
first, and needs minutes for 200 brokers. Each cell has the seconds until all can plan, or have their answer, and how many of them the coordinator was busy.

| | First job | Its sends; records | Next job | Checkpoint, over 50 ms |
| --- | --- | --- | --- | --- |
| Every batch to every broker | 7.0; 6.6 | 38,000; 174 MB | 3.8; 3.2 | 0.27; 0.24 |
| At once only to those concerned; reviews and surveys rest | 6.5; 4.8 | 20,000; 115 MB | 4.4; 3.5 | 0.20; 0.17 |
| And placing a shard looks at no other broker | 6.0; 4.4 | 21,500; 114 MB | 3.7; 2.8 | 0.19; 0.16 |

The next job gained nothing beyond the noise. [Records](records.md) goes on from there.

A guest that has left keeps 0.55 kB of records for good. The thousandth cost the coordinator 4.5 ms, and the first ones 2.6.
