# A shard has few partners, whatever its inputs' options

## The problem

A producer shard keeps its steps until every shard that may need them has spoken. In 0.7.0, any method but `conservative`, and any `weights`, `fill` or `budget`, made that every shard.
So every pair of machines connected, as on the dense run that failed on 1,000. On a small region, all shards shared the same few bins of 4°.

A middling broker's connections, with one rank on each machine, in blocks:

| Input | 0.7.0, on 64 and 144 machines | Now | The worst growth now, as a power of the machines |
| --- | --- | --- | --- |
| Plain | 18, 18 | Not measured again | |
| `bilinear` | 70, 150 | 22, 19 | 0.11 |
| `fill` | Like `bilinear` | 26, 26 | 0.17 |
| `weights` | Like `bilinear` | 18, 18 | 0.28 |
| `budget` | Like `bilinear` | 36, 37 | 0.13 |
| Plain, on 6° × 3° | 36, 76 | 14, 18 | 0.31 |
| **`conserve`** | 88, 168 | **Unchanged** | |

Each is one run on a busy host. The growth is the worst of connections, segments in set-up, and segments in a step. It was 0.8–1.2, and the aim is 0.4.
The small region first gave 0.42: boxes met across a gap of 0.01°, which is ten times what a cover allows for rounding.

The roofline is the plain input's: a block's neighbours, its two holders and the seeds.

## The design

`plan/neighbours.py` gives a shard's `senders` and `readers`, each the exact converse of the other. If they disagreed, a producer would wait for ever, or free a step too early.

| Option | Its reach |
| --- | --- |
| A method | Each bin is widened by the method's reach, for the largest cells of the two grids |
| `fill = "nearest"` | Each bin is widened by its distance from the nearest bin with a source |
| `budget` | Only the shard with rank 0 reads from all |
| `weights` | The source grid's indices are cut into 64 × 64 blocks. A consumer's footprint has the blocks that its rows link to, and a producer's those that it has |
| A small region | Shards that share a bin are parted by their bounding boxes |

The largest cell and the nearest source are facts of a whole component, and a broker of a large run has only its neighbours' footprints. So the coordinator sends it the lists themselves.
A broker that has all footprints runs the same code.

The new facts are a footprint's *whereabouts*. They are found once, and a rank that joins again is not compared by them. An edit makes all footprints anew. Footprints that 0.7.0 stored have none, so such a run keeps the partners
that its stored plans were made with, until its next edit.

## Options that were not built

| Option | Why not |
| --- | --- |
| Each consumer reports the shards that its finished plan uses | It would still ask every producer while it plans. And no step could be freed until all had planned, which is a new barrier in every failover and edit |
| A map's reach in degrees, from its own coordinates | A map may have none, or centres that are not the model's. A reach that is too short would drop sources in silence. Indices are exact |
| Each broker reads a table of the map's blocks from its own folder | A machine without the map would reach another answer than its partners |
| Bins fitted to the domain | They need the domain before any footprint, so one more round at the start. A box does as well for blocks, and no worse than before for scattered cells |

A map that is rewritten between the joins and the plan could link cells of a shard that is no partner. The planner compares its sources with the footprint's blocks, and refuses.

## The miss: `conserve`

It is as in 0.7.0: 54, 88 and 168 connections on 36, 64 and 144 machines, and 33, 56 and 153 segments in a step.

Every reader needs the integrals of every piece before it can finish a frame, and they travel in each producer's bundle. So here the partners are real, and narrowing them would change values.
The roofline is a tree: the sums are exact, so their order does not matter, and a fan of 32 needs two hops up and two down for 1,000 machines.
But a tree's inner nodes hold state for each read, which a failover must rebuild, and their cursors must hold back every producer. That is a new part of the protocol, to be modelled first.

[A trial](paths/sums-up-a-tree.patch) shows what it would gain. The *producer's* shards add their sums up a tree with a fan of 8, and get the total back. Each then puts the total behind its bundles,
which go only to its neighbours. So the consumer's side hardly changes. The twelve tests of `conserve`'s values passed.

| A middling broker, on 64 and 144 machines | Connections | Segments in a step | Its ms | Growth, as a power |
| --- | --- | --- | --- | --- |
| As released | 88, 168 | 52, 112 | 5.8, 9.2 | 0.94 |
| The trial | 40, 40 | 20, 20 | 4.2, 7.9 | 0.00 |

Each is one run on a busy host. The trial was not kept, since it is right only while nothing fails:

- A shard frees its pieces once its own neighbours have read them. If a distant reader then reads that step again, nobody can make the total. Totals would have to be saved on two holders, with the pieces.
- After a failover, nothing is sent to a parent or a child again.
- A shard that no consumer pulls from never adds its part.
- A get that waits for a distant rank is blamed on the brokers. Checkpoints and lost reads would not know that it rests on that rank's puts.
- Stored plans have the old partners, and would add up each total several times, or miss parts.

## Totals with no `strays`

The search for strays looks under masked cells, so at first such an input had every shard as a partner, for good. That also kept every step until the search was over, which is what lets a
refused input be given `"nearest"` with no edit. Those are now two rules. The search asks any producer that it needs, and a producer frees nothing while the search is awaited. The partners are the usual ones.
Narrowing the partners when the search ends was rejected, since producers and consumers would hear of that at different times.

Such an input's brokers are still sent every footprint, and with a map file each asks every producer once.

## What else reaches anywhere

- `strays = "nearest"`.
- A second-order map, and a map that states its source grid in another shape than the model, such as flat.
- A fill, while saved puts have an earlier mask.
- A mesh whose numbering is scattered has cells in every block. Its map then reaches all, though its partners may be few.
