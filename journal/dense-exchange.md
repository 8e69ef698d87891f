# The dense exchange on slow machines

On 60 machines of one core each, Halvard's dense layout lost 6.6% of a 2 s step, against a goal of 5%. That core
runs 16 ranks, a broker and the network, so what counts is all that a machine does between its last rank's put
and that rank's frame. The figures are from a trace of every message in `gridlink demo --full --layout dense`, on one
host. [docs/scale.md](../docs/scale.md) has the results on separate machines.

## The wrong guess

We expected the 4.8 MB that an ocean machine's broker hands its ranks to matter most, and meant to put deliveries
in shared memory. A profile gave that broker's copies and hashes about 3% of its time, and the interpreter half.
The trace then showed that much of the exchange's traffic did not belong in it.

| An ocean machine, in the exchange | Before, at `c055c5c` | After |
| --- | --- | --- |
| The late ranks' second copies, MB | 2.4 | 2.4 |
| Bundles to the atmosphere, MB | 4.5 | 2.5 |
| Other bundles out and in, MB | 1.8 | 1.1 |
| Cursors sent | 36, and 36 more after it | None; 36 after it |
| Settlements of credit, in a whole step | 14 | 5 |

## Waiting for the lull (`4987f76`)

Cursors were sent 0.25 s after a step's first put, to keep them out of the exchange. But the demo's quickest ranks
put 0.4 s early, so that was the very moment at which the slow ones exchanged. The pull for the lagged ice went with them,
and its bundles too. Folds had had the same fault and its cure, in their own code. One `Lull` now serves cursors, folds,
credit, split bundles and the viewer: it counts from the shard's latest piece or delivery.

Three more things multiplied messages, each only in some runs:

- **An ask that crossed its delivery.** A rank asks after waiting 0.5 s. If the delivery was already on its way, the
  read was pulled again from every shard, for that rank alone. On 150 simulated machines a broker had 101 pulls a step
  from 81 partners. The read now stays a while, and an ask that was given up moves nothing.
- **A rank over land** needs nobody, runs ahead, and pulled each read early for its whole shard.
- **Split bundles.** Serving some ranks before a straggler's piece has come is no use if they need hundreds of other
  shards, and each split compiles new programs at both ends. Such consumers wait 0.25 s, not 20 ms. This is by
  reading: on one host, the demo is too small for its ranks to need only part of a shard.

Sharing one look at the ledger among all outlets was first done afresh for each piece. That was less work with
32 partners and more with four: blocks took 4% longer. The `Stock` is now kept between pieces (`63a2c99`).

## Running totals (`24a7703`)

An atmosphere cell's 16 sources lie on two ocean machines, so nearly every ocean cell travelled raw. Adding two
partial sums would make the bits depend on the decomposition. But the *first* terms of a sum can be added
anywhere, if the rest are then added to that total one by one. The count of valid terms travels the same way.

| Option | Bundles in the exchange | Why not, or why |
| --- | --- | --- |
| Raw cells | 4.5 MB | |
| The first shard sends a running total | 2.5 MB | Chosen. It is derived on loading, so stored plans did not change |
| The first shard passes its total to the second, which finishes | About 0.6 MB; not built | A third party to each read, with its own failover |
| The early ranks' rows go ahead of the late ones' | About half of either; not built | Programs for each subset of ranks, more messages, and no gain where ranks are even |

The gain depends on the layout. In the large run the grids do not nest, neighbouring cells share their sources,
and 6 to 9% of the rows would be saved. Tables are rewritten only for 15%.

### Do they pay?

They had never been timed alone, and cost 150 lines and two branches in the kernel, so we expected to remove them.
At `edfc36d` we compared the tree with a copy in which `_WORTH` is 0:

    python -m benchmarks.scale_namespaces --gbit 0.7 12 demo --layouts dense --couplers NAME=PYTHON \
        --rounds 2 --exchanges 30 --step-seconds --idle-seconds 1

| | With | Without |
| --- | --- | --- |
| Rows from the ocean to the atmosphere, 12 machines | 95,446 | 139,994 |
| The same on 60 machines | 376,136 | 679,379 |
| The same on 60 machines with blocks | 91,207 | 91,207 |
| The usual exchange on 12, p50 of each run, ms | 118, 116 | 164, 164 |
| The brokers' processor time for it, ms | 358, 380 | 325, 380 |

These were namespaces on one busy host, and the two builds did not take turns. But the links set the pace: the time
follows the rows. So running totals stay. They gain nothing with blocks, and would gain little on a fast network.

## What is left

The ranks that put last are now served first, since the others have time to spare. Deliveries in shared memory might save
an ocean machine 5 ms of copies and hashes a step on this host, and nothing with blocks. They were not built.
