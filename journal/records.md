# Who gets which records, and what the seeds do at a start

The first run on 1,000 machines left its ranks' times and all brokers' logs. Most of what follows began with reading those.
The other figures are single runs on one 32-core host with a load of about 100.

## Records only to the brokers that use them

Every broker got every placement and footprint. It now gets those of the shards that it holds, and of their neighbours, which the
coordinator finds by the footprints' bins. It asks for any other: for a regrid worker's run, a rank that comes to it, or a tunnel.

`python -m benchmarks.scale_coordinator`, whose clock charges nothing for bytes:

| MB sent (seconds busy) | 1,000: before | After | 3,000: before | After |
| --- | --- | --- | --- | --- |
| First job | 111 (4.2) | 12 (4.0) | 1,112 (11.0) | 64 (11.4) |
| Next job | 163 (2.6) | 15 (2.7) | 1,637 (10.8) | 61 (9.8) |
| A checkpoint | 2.0 | 0.2 | 20 | not taken |

On a link of 0.7 Gbit/s that is 1.1 s of a first job at 1,000, and 1.7 s of a next one. What is left of the square is each
component's list of shards, which a broker needs to choose regrid workers.

| Tried | Result |
| --- | --- |
| Compressing each broker's records, the components' included | Half the bytes again, but 0.7–0.9 s more of the coordinator's time. A broker's own records now go uncompressed, beside a body that all share |
| The same for every broker of a dense run | Not built: it would pack each record once for each broker. One that follows a quarter of the shards gets the shared stream of everything |
| Each broker asks for its neighbours once a coupling is sealed | Not built: a round trip and 1,000 messages more on the way to the first frame. It remains as the way for regrid workers |

A machine's claims are collected for 0.1 s at 1,000, and then share one packet, as their answers do. They are still one message
for each rank. The stand-in brokers do not model that, so its gain is unmeasured.

## The 35 s to the first frames

| Seconds after the first rank's start | Ranks launched | They call `join` | First frames |
| --- | --- | --- | --- |
| The median machine | 0.6 | 5.1 | 35.6 |
| 99% | 1.4 | 8.1 | 36.2 |
| Seeds 1 and 2 | 6.4, 5.7 | 16.9, 17.5 | 35.4, 35.8 |
| Seed 0, whose core was 1.6 times slower than the median | 11.3 | 33.8 | 35.6 |

So planning took under 2 s, and the run waited for one seed's ranks to load Python. Of 98 s that this seed's core had worked two minutes
in, some 60 were in no process of Gridlink's. Presumably they were the tunnel's, which sets up a link for each new peer, and all 1,000
dialled all three seeds from the first second. Until there is a coordinator, a broker now dials one seed, which refers it on.
So a seed has a third of the dials while it loads its ranks and forms etcd. One host cannot show the gain.

Imports were the wrong suspect. A rank's take 253 ms here, of which Python, numpy, msgspec and the standard library are 173. No module of
Gridlink's takes over 7. Without the garbage collector they take 224, which was not worth touching a model's collector for.
The large demo's own set-up takes 10–40 ms.

## Checkpoints

A checkpoint's news was meant to wait for the next round of records. But the test for "only a checkpoint" overlooked the list of
cuts, so each component's went to all brokers at once, while the others' ranks still waited for their answers. Now it waits, and the modelled
checkpoint at 1,000 takes 0.19 s, not 0.28, of which 0.05 is the ranks' own spread.

At 1,000 the median rank's exchange took 0.40 s with a checkpoint and 0.06 without, and hardly any machine's was under 0.34. On 60 machines
a checkpoint cost 0.04 s. So the rest is the coordinator's core, which takes a packet from each shard and answers it.
Only returning before the coordinator has answered would remove that, and [that was not chosen](quiet.md#checkpoints).

On 24 namespaces with their disks in memory, the median rank waited 20–120 ms for its holders to write the steps kept since the last checkpoint, and
a shard's last rank 20–50 ms more for the coordinator. [Writing ahead](writing-ahead.md) shortens the first part.

## A run that stands still

The coordinator of up to 100 brokers surveyed them four times a second for as long as any call waited. It now rests for half the time
since any waiting or awaited rank last moved: up to 8 s, or 20 s at 1,000, and never past the time of an error.
In the simulator, 40 s of standstill have 3 to 6 surveys. The price is that a deadlock which follows a long standstill is found that much later,
unless a broker's first long wait gives it away.

The first version compared each survey with the last, and began anew whenever a broker's pace changed, which all do some seconds into a
standstill. With it, Halvard on 60 separate machines had idle seeds of 2.8, 3.3 and 9.0% (before: 2.8, 3.1 and 12), and brokers of 0.7% (1.0).
A checkpoint's step took 314 ms against a usual 148, in a build with other changes too. The second version reads the time from one survey.
With it, heartbeats and routine reviews also come every 3 s at 60 brokers, not every second.
On 60 namespaces with 120 ranks, the idle seeds then took 2.7–3.6% with their etcd, and a broker 0.36%.

## The eleven epochs

All eleven were ended by the far holder, in two bursts. With `TCP_USER_TIMEOUT`, Linux ends an idle connection once that time has passed since
the last packet, if a probe is out. With probes after 3 s and a timeout of 4, one lost probe was enough, and a step took 3 s.

`python -m tests.launch.sick_run blinks FOLDER` loses the packets between holders for 0.3 s in every 1.3, during a long step. That ended three epochs of
six, and now ends none. A log's connection outlasts 14 s, and is closed sooner if that of the heartbeats times out. That this was the cause
at 1,000 is likely, not shown: an epoch's end now logs its reason, at the holder and at the coordinator.

Other connections still end on one lost probe, and are made again. Three probes for all would have added 2 s to the stall of a silent partition,
or tripled the probes.
