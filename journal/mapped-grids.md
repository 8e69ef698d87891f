# One rank reads a large grid, and the others map it

## The problem

Every rank read a polygon grid's whole file, at 190 bytes a cell. With 18 million cells that is 3.4 GB a rank, and 440 GB for a node of 128.

## Options

| Option | Verdict |
| --- | --- |
| Each rank reads only its own cells | Not built. Units, inferred corners, a mesh's dual and the digest all depend on the whole file, in nine formats. Stored runs would get other digests |
| One copy in each node's memory | Not built. Every node would read the whole file, in every job, and keep 80 bytes a cell |
| A copy in the user's cache folder | Not built. It would fill a home folder's quota, and outlive the run |
| **A copy in the run's folder, which all ranks map** | Chosen. The readers and the digest are as they were, and later jobs read no grid file |

The first rank takes a lock, and the others wait for it. The copy names each file that was read or looked for, with its size and times. It has a hash for every 4,096
cells, which a rank checks for the cells that it uses. A rank that finds damage, or cannot write to the folder, reads the grid's file as before.

## Figures

These are from `python -m benchmarks.large_node`, three runs each, on a 32-core virtual machine that ran nothing else. The first two rows took turns.

| | Joins, s | A middling rank's peak | The largest |
| --- | --- | --- | --- |
| 32 ranks, 5 million cells, before | 10.5, 5.6, 4.9 | 1.00 GB | 1.00 GB |
| The same, after | 2.0, 2.5, 1.9 | 0.068 GB | 1.00 GB |
| 256 ranks, 18 million, after | 8.5, 7.1, 6.1 | 0.081 GB | 3.43 GB |

So a rank grows by about 1 byte for each cell of the whole grid. The roofline is the mask's bit.

## What is left

Ranks now fetch smaller blocks, and no longer map them: see [no rank holds the grid](no-rank-holds-the-grid.md).

- The one rank that reads the file still holds the whole grid, for some seconds of the first job. Where machines share no folder, one on each does.
- It was not tried on a parallel file system.
