# A large node plans on several cores

## The problem

One broker plans for all of a node's ranks, and did so on one core. With 2.6 million source and 1.7 million target polygons on
two brokers of 128 ranks, the first frames came about 25 s after the last join. The aim is 8 s, and **it is missed**.

## What each change gains

First the consumer's query and build alone, in one process, three times in turns. The plan had the same bytes each time.

| | Wall, s | Processor, s | Peak, GB |
| --- | --- | --- | --- |
| Before | 14.3–17.1 | the same | 2.4 |
| Only true rims are searched for overlaps | 11.1–12.9 | the same | 2.4 |
| And batches of geometry go to 8 threads | 5.5–8.1 | 14.2–17.9 | 2.7–2.8 |

The search for overlaps found a grid's rim by a table of hashes, and took its false hits for harmless. They were only 1.4% of the cells, but lay
all over the grid, and each brought in its one-degree bin: 1.8 million cells in all, where 50,000 do. Timed apart, the search fell only from 1.1
to 0.5 s, so much of that row's gain may be noise.

Then real ranks and brokers, in turns, on 32 cores with a load of 60 to 118:

| First frames, s | | | |
| --- | --- | --- | --- |
| Before | 23.2 | 26.0 | 31.4 |
| After | 23.5 | 18.1 | 21.7 |

At a load of 30, with threads in the build alone, they took 15.2 to 17.1 s. No idle host was to be had.

## The roofline, and what is left

About 25 s of processor time on 8 threads would take 3 s. In a run of 16 s, these parts were still serial:

| Part | Seconds |
| --- | --- |
| Merging the ranks' cells for the footprint, and painting it | 2 |
| Merging them again for the query, and answering it | 2 |
| The build's tree, routes and tables | 3.5 |
| Compressing the send table | 2.6 |
| Splitting it among the producer's ranks | 1.7 |

Tiles planned side by side would share out most of that, and bound the memory too. They were not built: direct lanes are chosen for a whole shard, and a
shard has one query in flight for each input.

One cubed sphere had half of its cells counted as rim, for a reason that was not looked into. Its search for overlaps took 6 s, before and after.

At a load of 24, one profiled run took 12.5 s. About 5 s of that should go without tiles, though none of this was tried:

| Part | Seconds | What might remove it |
| --- | --- | --- |
| The footprint | 2.3 | Paint each rank's cells on a thread, with no merge |
| Compressing the send table | 2.3 | Store weights that do not shrink as they are |
| `Sources.number` | 0.8 | Search in batches |
| Building `BoxTree` | 0.8 | Make its codes and leaves in batches |
