# No rank or broker holds the whole grid

## The problem

Weak-scaling runs of 0.7.0 showed four costs that grew with the whole grid, though each process's own share stayed the same. The first two broke the target of
36 million polygons in 16 GB a node.

| Bytes for each cell of the whole grid | 0.7.0 | Now | Aim | Roofline |
| --- | --- | --- | --- | --- |
| Every archiver rank holds | 742 | under 1 | 5 | The mask's bit |
| Every rank with a `budget` and a grid file holds | 216 | 0.2 | 1 | The same |
| A rank with scattered cells touches, of the run's copy | 80 | 0 | 1 | The same |
| Every consumer broker reads of a map | 159 | 0 | 15 | 0 |
| **The one rank that first reads a grid file holds** | 187 | **96** | 2 | The mask's bit |

Each figure is a difference of two single runs, on a busy host. The archiver's are from 0.5 and 2 million polygons, with 250,000 for each rank.

What 0.7.0 stored had to stay valid. A grid's digest is a hash of its whole arrays, one after another, and an archive's name depends on that digest.

## One kind of copy

`grids/block_file.py` is a file of arrays with a hash for every 256 rows. A reader fetches its blocks with `pread`. `util/spill.py` sorts more than fits in memory
into buckets. All four cures are built from those two.

The grid's earlier copy was mapped, with blocks of 4,096 cells. Smaller blocks alone would not have helped scattered cells: a page fault maps the pages around
it too, and they count as the rank's. Fetching 2,000 scattered cells now takes 0.13 s of processor time, where touching them took 0.03.

## The archiver

| Option | Verdict |
| --- | --- |
| Each rank asks the brokers for its own range | Not built. The digest needs every cell in order, so each rank would still fetch all of them once. It would also have made a second, partial kind of grid for regions, moving coasts and old archives |
| Each rank streams the grid into a file of its own | Not built. 2.9 GB for each rank at 36 million cells |
| **One rank streams it into the run's folder, and all fetch from there** | Chosen. It is an ordinary `Grid`, with the same digest. Code that needs all of it still works, and merely takes the memory |

That alone was not enough. In the order in which they were found:

| Change | Bytes a cell after it |
| --- | --- |
| The copy; each rank writes its own coordinates and areas; the compressor works in chunks of 2¹⁸ values | 67–108 |
| A rank asks each shard only which ranks have sources. It had fetched and decoded every schedule | 21–44 |
| The answer of a shard is let go at once. A cycle had kept each until the collector ran | -0.5 |

The netCDF library makes a header only together with all the fixed variables. So `apps/archive/header.py` takes the header of a file of one cell, and puts in the true lengths
and offsets. For 47 grids in three settings each, with folds, land, blank cells and angles, both the plain and the compressed files have 0.7.0's very bytes.

Past 2¹⁸ cells, a compressed file has smaller chunks than before, and the same contents. A replay would have taken 0.7.0's file for another history's, and moved it to `rewound/`.
So two files that differ only in their chunks now count as the same.

A copy holds for one start of the brokers, since only a start can change a component's cells. Keeping it longer would need a digest from every shard.

## Repeated cells

A budget, and an archive's areas, must know which cells repeat earlier ones anywhere in the grid.

| Option | Verdict |
| --- | --- |
| Leave it to the planner, which compares neighbouring shards | Not built. The archiver and the reads of an `initial` file need it before any plan |
| Each rank streams the whole copy past its own cells | Not built. Little memory, but 3 GB read by each of 128 ranks |
| **One rank buckets the centroids by thin slabs, and leaves the list beside the copy** | Chosen. 0.85 µs a cell, once for each digest. It took 0.4 µs in every rank before |

## Maps

| Option | Verdict |
| --- | --- |
| Note the first and last row of every 1,024 links, and read the map itself | Not built. It needs sorted links and no compression, and a block of a 2-D grid would still read whole rows of it |
| The first broker indexes it | Not built. All planners would wait for a lock, on threads that other inputs need |
| **The start that takes the map's digest also copies it in the order of its rows** | Chosen. A row's links keep their order, so sums keep their bits |

With maps of 97 and 390 MiB, a broker read 182 and 410 MiB, and now reads 80 and 81, of which most is Python's own modules.

A plan in several tiles had read a map of 26 MB twice for each tile: 1,510 MB against 349 for one tile. That is now 547 against 340. The rest is what the library reads at each opening.
The search of an HDF5 file's heaps, 8 MB at each opening, is now made once for each version of a file.

## Together

`python -m benchmarks.large_node --ranks 16 --steps 4 --budget --maps --archivers 8`, once, on a host at load 50. Both grids have 18 million polygons. The two nodes also carry the whole archiver.

| | |
| --- | --- |
| Starting the brokers, with two maps indexed | 7.4 s |
| Joins; first frames after them | 15.3 s; 2.2 s |
| The first file, of 18 million cells, after the joins | 42 s |
| A node's memory at the end; its broker's peak | 5.3 GB; 5.1 GB |
| An archiver rank's peak, for 2.25 million cells of its own | 1.4 GB. By the slope above, 0.7.0 would take 13 |

With 128 ranks a model and 40 steps, once, at a load of 60 to 130: the brokers started in 7.9 s, the joins took 11.0 and the first frames 2.2. The fuller node's peak was 11.1 GB, without the pages of
files, and its broker's 5.5. The first file came 52 s after the joins.

## The miss: the first reader of a grid file

One rank, in a run's first job, still takes 96 bytes a cell: 1.7 GB at 18 million. The grid itself is 80 of them.

It took 187. A trace of its allocations showed 80 for `Grid.polygons`, which copies what a user gives it, and 16 for a second index and for faults as 64-bit numbers.
The readers now hand their arrays over. The digests are the same.

Reading in batches was designed for SCRIP, and not built. These are decided from the whole file, and each changes the digest or a refusal: units that are not stated, the number of corners in use, whether centres
count, the unit of areas, whether the grid is reduced, and whether centres are astray. A second reader that gives way whenever one of those is in doubt would repeat all those rules, and would give way on most global grids,
whose cells at the poles are off centre. It would do nothing for ICON's, MPAS's or UGRID's meshes, whose corners are looked up in a table of nodes.
The sound way is to make each rule a reduction over batches, in every format. It is needed past about 50 million cells, which is the readers' limit too.

## What else is left

- A Zarr store has one chunk for each variable, so its first rank holds 32 bytes a cell, and copies of them.
- `--region`, dried cells, months that are written late, and `latest` take whole arrays.
- Each archiver rank passes over the masked cells once, to learn whether any has no place. That is time, and no memory.
- Each `gridlink broker` still reads a whole map for its digest, a megabyte at a time. Refusals that judge all of a map, as for extensive fields and merges, still read it.
- None of this was tried on a parallel file system.
