# The viewer's broker, and planning at a thousand machines

[docs/schedule.md](../docs/schedule.md#a-reader-of-a-large-grid) has the design, and
[docs/scale.md](../docs/scale.md) the current figures. Those here are single runs on one shared 32-core host.

## The problem

The demo's viewer is one rank that reads four fields of both grids at 2°. On 1,000 machines its broker had
554 MiB where the usual one had 50, and [tiles](scale.md#the-broker-that-grew) had not ended that. The
large run's 10,101 registrations, planned in one process, show where the bytes were:

| At the viewer's broker, both inputs | Blocks | Dense |
| --- | --- | --- |
| Source cells that travel raw | 3.8 million | 7.8 million |
| One read | 121 MB | 251 MB |
| The producers' tables, kept to offer them again after a failover | 129 MB | 165 MB |
| Its own sums, before the kernel's copy of 16 bytes a term | 45 MB | 95 MB |
| The stored plan, deflated | 4.3 MB | 21 MB |
| CPU time to build the tiles, one after another | 3.4 s | 9.1 s |

The weights that it kept were thought to be the cause. With blocks they were the smallest of the three
large parts. No one part could be shrunk to end the growth.

## The options

| Option | Result |
| --- | --- |
| Keep tables and weights deflated, on disk or separable | Not built. The read, the planning time and the link's load would still grow |
| Take a read in slices | Not built. It bounds the read's memory, but all its bytes still cross one link |
| Partial sums, even over runs that the weights alone define | Not built. They would change every result's bits, and save nothing where cells are dealt round robin |
| A running total, passed on in source order | Built for another reason, with one hand-over, in 24a7703. A read falls to 65 MB with blocks, and stays at 251 MB if dense. Passing it on to the end would take 30 hand-overs for a cell on an east-west border, and 600 if dense |
| The producer with most of a cell's sources finishes it | Not built. Who that is is known only from the weights, so the viewer's broker would still plan the whole grid |
| Runs of cells go to any producer shards, which plan them too | Chosen |

A deputy is a consumer shard without ranks. So it needed no new arithmetic, and no change to the producers'
outlets, to flow control or to the search for root causes. To the producers it pulls in the viewer's ranks'
names. Two things keep it that simple. A shard is a deputy for at most one reader of an input, and never if
it reads that input itself, so its name on a message is unambiguous. And a guest's name is never used
again, so a deputy's cells never change while it runs.

The price is a third party: a read waits for a deputy's failover, even one whose cells it does not need.
The raw rows still cross the network once.

| Source cells for a deputy | Deputies | Most that one takes in, blocks and dense | Bundles for a read, blocks and dense |
| --- | --- | --- | --- |
| 20,000 | 394 | 0.6 and 0.8 MB | 2,400 and 165,000 |
| 60,000 | 132 | 1.7 and 2.1 MB | 1,800 and 55,000 |
| 150,000 | 53 | 2.8 and 4.9 MB | 1,300 and 22,000 |

It is 60,000, where a deputy takes in about half of what an ocean machine's second copy is. Its plan is
then 2 MB, and the viewer's broker has a plan of 1.5 MB and takes in 0.9 MB.

    python -m benchmarks.broker_memory --ranks 2 --machines N [--layout dense]

| The viewer's broker | Tiles, c93aea0 | Deputies, 2b74f81 |
| --- | --- | --- |
| Peak at 60, 250 and 1,000 machines, blocks | 148, 162 and 393 MiB | 125, 147 and 145 MiB |
| The largest other broker in those runs | 116, 147 and 172 MiB | 114, 136 and 156 MiB |
| Peak at 60 and 250, dense | 146 and 314 MiB | 125 and 167 MiB; 141 at 500 |
| CPU time until its first frames, at 1,000 | 7.7 s | 0.9 s |
| Its first frames after the models', at 1,000 | 7.6 s | 0.6 s |

An earlier series with deputies had peaks of 137, 160 and 136 MiB. With one rank a machine, on a host so
busy that brokers were taken for dead, the first frames were 4.6 s late. The viewer's machine also has ice
ranks, with 151,000 sea cells against an ocean machine's average of 17,000. Its broker is now about as large as
the other ice machines'. Two ranks a machine give squarer shards than ten, so fewer cells span them: hence 393
MiB, not 554.

## What was wrong at first

In f604245 a deputy stored nothing, and planned anew after each failover. That was less code, but a run
keeps its weights, and weights computed on another processor or build may differ in the last bit. A deputy's
plan now goes down its own shard's chain, named by the digest of its cells. Inputs with a map file, which
had been left out since the file might change, could then have deputies too.

A query's bins were as large as the target cells. A run that is one row of 2° cells touches three rows of
such bins, and so would have fetched three times its sources. Bins now follow the source's cells alone.

## Dense planning

With cells dealt round robin, every consumer shard asks every producer shard. Each answer decoded and
merged all the shard's registrations, scanned their cells, and deflated the grid's 6,300 edges. The worst
were the 64 ice machines, which have many cells and are asked by 936 shards.
A machine's figures here are one consumer shard's queries, timed in one process and scaled to them all.

| CPU time or bytes, at full size | Before | After |
| --- | --- | --- |
| An ice machine's answers | 17 s | 1.0 s |
| An ocean machine's answers | 4.1 s | 0.3 s |
| The answers that an atmosphere machine takes in from the ocean | 5.5 MB | 0.4 MB |
| The peak while it builds that plan | 29 MB | 9 MB |

A shard now keeps its merged cells and their bins for 5 s, and only the first shard that is asked sends
the edges. Building a model's plans takes 0.2–0.4 s, mostly for one table after another. With 250 real brokers
and a dense layout, the median one's CPU time until the first frames fell from 1.2 s to 0.7 s. At 500 it was
1.4 s and 90 MiB.

Comparing a shard's footprint with all the others was a wrong suspect: 4–11 ms for each input at 1,000
machines. Each footprint is sent to every broker, though. With blocks that is 45 kB for each, but a dense
layout's scattered bins do not compress, and make it 0.3 MB, or 300 MB from the coordinator. Coarser
footprints would mend that. They were not built, since a stored run compares its footprints with new ones,
and `fill = "nearest"` trusts that a true bin has a cell.

## What still grows

- The viewer's broker has a connection to every producer shard's head, and sends each its cursors.
- A reader on a grid as fine as its source is planned in tiles, and its broker grows with its own cells.
- Inputs with `strays`, `budget`, `vectors` or `conservative2` have no deputies.
- An archiver that is given no grid gathers all the producer's registrations to learn it.
