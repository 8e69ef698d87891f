# The limits of scale, on one host

0.7.0 was run at growing sizes on one host, to find what grows with the whole run. Each limit got a probe and an aim. This is where 0.8.0 leaves them.

The figures are counts and processor time. Those with three values are three runs, and the others are one. The hosts had 32 cores and were busy with other work,
which inflates processor time: the same probe's runs differ by up to twofold. *Missed* means that at least one run missed the aim.
They are of the code between `96cea93c` and `470e1809`. The rows for 4 to 16 machines are of the first.

| Limit | 0.7.0 | Aim | Now | |
| --- | --- | --- | --- | --- |
| Of 12 early ranks, those that are held away from their machine | Some | 0 | 0 | [Met](ranks-before-their-broker.md) |
| Bytes for each cell of the whole grid: in an archiver rank | 730 | 5 | 0.4 | [Met](no-rank-holds-the-grid.md) |
| In a rank with a `budget`; with scattered cells | 215; 80 | 1 | 0.4; 0.1 | Met |
| In a broker with a map file | 159 | 15 | 1 | Met |
| In a broker: plain, `budget`, `strays`, from 4 to 16 machines | 22, 40, not run | 15 | 19, 38, 24 | **Missed** |
| The same, from 16 to 64 | | 15 | 2, 7, 13 | Met |
| In the one rank that first reads a grid file | 187 | 2 | 96 | **Missed** |
| Growth of a broker's partners, as a power: `bilinear`, `fill`, `weights`, `budget`, a small region | 0.8–1.2 | 0.4 | 0.10, 0.26, 0.08, 0.08, 0.31 | [Met](few-partners.md) |
| The same with `conserve` | About 1 | 0.4 | 0.94 | **Missed** |
| A dense step, in µs for each partner | 460 | 60 | 126, 278, 167 | **Missed** |
| The share of a second copy's time that frames wait for | 1.0–1.2 | 0.3 | 1.2 | **Missed** |
| The coordinator's longest turn with 2,000 nodes of 128, in s: a status | 3.9 | 0.25 | 0.13, 0.18, 0.14 | [Met](long-surveys.md) |
| A status in a stall | 9.0 | 0.25 | 0.10, 0.11, 0.11 | Met |
| In set-up | 1.8 | 0.25 | 0.29, 0.14, 0.18 | **Missed** |
| In a restart; at a job's end; in a resumed start | Not run | 0.25 | 0.58; 0.90; 0.53 | **Missed** |
| Serial planning on a node of 128 ranks, in µs a cell | 8–9 | 1.5 | 4.1, 3.6, 3.4 | **Missed** |
| That broker's busiest thread, in ms a step | 20–50 | 5 | 13.6, 13.8, 14.3 | **Missed** |
| Ten inputs between the same grids, as a multiple of one | 6 | 3 | 3.0, 2.9, 2.7, and 3.6 on a busier host | **Missed** |
| Planning 7,200 cells with a row on the pole, in MB | 2,696 | | 92 | [Met](work-that-plans-repeated.md) |
| MB read of a map, in one tile; in several | 349; 1,510 | | 385; 591 | Met |
| A reader's open files, with many inputs and partners | Over 1,024 | | 77 | [Met](shared-connections.md) |
| Joins on several threads that fail | Some | 0 | 0 of 400 | Met |
| A node that keeps a job from its fast network | Unnamed | Named | Named. `doctor` times 16 streams, and checks the neighbour table | Met |
| Two nodes' share of 36 million polygons, with an archiver, a `budget` and maps | Fails | 16 GB, 60 s | 10.6 GB, 28 s | Met |

The last row is `python -m benchmarks.large_node --budget --maps --archivers 8`, at a load of 140. The brokers started in 9.7 s, the joins took 15.8, and the first frames 2.9.
The first archive file came 80 s after the joins.

## The misses

| Miss | Roofline | Attempts |
| --- | --- | --- |
| A broker's bytes, from 4 to 16 machines | 0 | None was needed. The probe takes the largest of the brokers' peaks, over only 1.5 million added cells, so 22 MB make 15 bytes a cell. The growth falls off over the next, larger step |
| The first reader | The mask's bit if it reads in batches. Otherwise the grid's own 80 bytes | [Its second copy is gone](no-rank-holds-the-grid.md#the-miss-the-first-reader-of-a-grid-file): 187 to 96. Reading in batches was designed, and not built |
| `conserve` | A plain input's neighbours, and a few in a tree | [A tree of shards](few-partners.md#the-miss-conserve) gave the power 0.00. It survives no fault, so it is only a patch |
| A dense step | Bare sockets on this host: 20, 20 and 23 µs for a bundle each way | [Standing orders and one cursor](the-flow-of-a-shard.md) were kept. [A quarter of the control messages](the-flow-of-a-shard.md#a-dense-step-with-few-control-messages) gained nothing |
| Frames behind the copy | The rows' share of the bytes, 1/16 | [Two trials](rows-before-their-piece.md#a-trial-in-the-real-step) gave 1.19 and 0.43. Both are in a patch |
| The coordinator's other turns | One pass over the shards, about 0.1 s | [Walks](long-surveys.md) were kept. The longest that were traced are reviews of all shards, and collections of garbage |
| Serial planning | All 12–14 s of processor time on 8 threads: 1.5–1.7 | [Three rounds](work-that-plans-repeated.md#the-serial-part-of-a-large-nodes-plan) were kept. 16 threads gained nothing |
| The busiest thread in a step | Not known. At 128 ranks, 5 ms are 20 µs for each put and each get | Only those of [the brokers' side of a step](the-flow-of-a-shard.md). It was not profiled again |
| Ten inputs | 1 + 9 times the share of a plan that is not its weights | [Shared weights, and less deflating](work-that-plans-repeated.md#inputs-between-the-same-grids) were kept |
