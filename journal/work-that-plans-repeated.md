# Work that plans repeated

## Inputs between the same grids

Ten inputs of one field each, from 259,200 polygons, took the brokers 9.5 s of processor time to the first frames. One input of ten fields took 1.5 s. An OASIS model has one input for each entry.

A profile of one plan, in s: weights and the check for overlaps 0.39; tables 0.08; the router 0.04; inboxes 0.02; the answer and the codec 0.05. So weights are two thirds,
and sharing them can at best bring ten inputs to 1 + 9 × 0.35, or about four times one.

| Option | Verdict |
| --- | --- |
| Plan like inputs as one | Not built. They have their own periods, cursors and stored plans, and come and go with edits |
| Keep whole schedules, by a key of the input's settings | Not built. It might reach 2.5. But a setting that is left out of the key gives a wrong answer, and every new setting would be such a risk |
| **Keep the result of one pure function, by a hash of all its arguments** | Chosen. 6.6 s against 1.8, or 3.7 times where it was 6.3. The aim of 3 is missed |

Only a shard with several inputs between the same grids keeps anything, for 30 s and up to 8 million entries. What remains is the tables, which each input needs of its own.

A profile of the ten inputs then showed a quarter of the consumer's planning in deflating send tables, and half of the producer's main thread in inflating them. Weights between polygons hardly shrink.
An array of floats is now deflated only if a sample of it halves. That, and the cheaper gathers below, took the ratio from 3.3, 3.5 and 2.8 to 3.0, 2.9 and 2.7, in turns. The ten inputs took 5.9, 7.7 and 5.9 s
before, and 5.4, 4.4 and 4.1 after. The two changes were not timed apart. On a busier host the ratio was still 3.6, so **the aim is not met reliably**.

## A row of centres on a pole

`nearest` and `distance` settle a tie by asking the tree for ever more neighbours. With 3,600 sources on the pole, 3,600 targets each asked for 8,192: 2,696 MB and 7.2 s for 7,200 cells.

Now a pole's sources enter the tree only as often as neighbours are wanted, and its targets ask once. A cell on the pole finds itself by a second tree, of centroids. Any other large tie is asked about in portions.
That takes 92 MB and 1.7 s, as the same grid does off the pole. For 100 pairs of grids, the weights have 0.7.0's bits.

## The serial part of a large node's plan

One broker plans for all of a node's ranks, on up to eight cores. The figure is the time that more cores do not shorten, for a million polygons and 128 ranks. The aim is 1.5 µs a cell, as in YAC.
The plan has the same bytes before and after.

| The planning thread's own time, µs a cell | Before | After |
| --- | --- | --- |
| Each rank's inbox and tables, now side by side | 0.66 | 0.08 |
| The test for rounded corners, now in batches | 0.31 | Under 0.04 |
| Merging the ranks' cells, with no needless padding and an array to a thread | 0.34 | About 0.1 |
| The whole query, answer and plan | 2.5 | 1.2 |

That is one run each, on a busy host. It leaves out the footprint, and the copies that encode, send and load a plan of 103 MB. A whole broker's serial time, with 32 ranks, was 4.3 and 4.5 µs before and 3.4 after.
0.7.0's was 8–9, with 128 ranks. **The aim is missed.** The rest is a dozen passes of 0.05–0.15 µs each. Planning each rank as a tile would share those out too, but lanes are chosen for a whole shard, and tiles are only spliced for bundles.

A last round followed a profile of a whole broker. The tree of boxes, the numbering of sources and masked copies of cells went to the threads, and an operator's entries take one pass where they took three.
The plan has the same bytes.

| µs a cell | Before | After |
| --- | --- | --- |
| The planning thread's own time, for query, answer and plan; two runs in turns, at a load of 57 | 2.0, 2.0 | 1.3, 1.2 |
| The same with 16 threads | 1.5, 1.4 | 1.0, 1.1 |
| Wall time with 8 threads; with 16 | 7.1, 6.2; 6.2, 5.8 | 5.0, 4.3; 5.6, 5.6 |
| A whole broker's serial time, with 128 ranks; three runs in turns, also with less deflating | 10.0, 4.5, 3.9 | 4.1, 3.6, 3.4 |

The 10.0 was a cold first run. The figure counts the busiest thread at each moment, so it includes an eighth of the work that is shared out. The broker works for 12–14 s in all.
So even with nothing serial, it would be 1.5–1.7, and the aim needs less work, not more threads.
