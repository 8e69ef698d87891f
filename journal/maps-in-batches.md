# A broker keeps only its own rows of a map

## The problem

Each consumer broker read a map's links and coordinates whole, and then chose its own. Its peak memory grew by 203 bytes for each source
cell of the whole grid: 7 GB at 36 million cells.

## Options

Links come in any order, so a broker must look at each: 16 bytes of the file. The roofline of memory is its own rows, and one batch.

| Option | Verdict |
| --- | --- |
| Bisect for the shard's rows | Not built. It needs sorted links, and only a full pass shows that they are |
| One broker reads, and deals the rows out | Not built. It saves reads, but adds messages, and a broker that all wait for |
| **Each reads batches of 131,072, and keeps its own** | Chosen. Of coordinates and areas, it reads only the batches that have its cells |

## Figures

Each machine has 250,000 source or 160,000 target cells. These are the largest broker's peaks, in MiB:

| Machines, and the map | Before | After |
| --- | --- | --- |
| 4, 97 MiB | 274 | 188, 206, 231, 236 |
| 16, 390 MiB | 564 | 232, 241, 242 |
| 36, 879 MiB | | 251 |

From 4 to 16 machines, three pairs of runs gave 37, 18 and 4 bytes a cell: the peaks vary by more than they grow. From 4 to 36, one pair gave 5.
Reading an eighth of the rows of 2.4 million links took 0.32–0.37 s of processor time before, and takes 0.22–0.41 s, with the same bits.

## What is left

- A map of second order is still held whole, as are the areas of one that names no method, where its conservation is judged.
- The run file's reader may hold 8 bytes for each target cell, and the links of partly covered ones.
- `budget`, `strays` and polygon grid files still put a whole grid in one process.
