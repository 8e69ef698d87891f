# The brokers' side of a step: large bundles, standing pulls, and batches

## The problem

In 0.7.0 the whole job tied with YAC at 16 ranks to a broker, and lost to it at 128, where a third of the cores stood idle. Three things were found.

1. **Large bundles left the courier.** It packed at most 1 MiB and landed 4 MiB. Beyond that, Python took in 128 commits and packed in the folds' pool. A bundle awaits
   its shard's last rank, so the models stood idle in turns, for 15 to 30 ms.
2. **Closing stalled the last read,** by 1 to 3 s. Each close had near compare every pull with every producer rank, twice.
3. **Python worked for each rank and partner in every step.** A profile of the brokers' main threads, on an eighth of the job, was flat. In a step, its eight brokers handled
   31 alarms, 26 reports of cursors, 24 pulls and 29 messages about releases. With cold caches each costs what it touches, and each walked all of a shard's ranks.
   On a dense schedule a tick reported whenever the ranks rested, and the stride was always 1, since "large" added up all producers' pieces.

## What was built

| Change | What it does |
| --- | --- |
| Large bundles | The courier packs and lands up to 64 MiB, and finishes a frame that the socket took in part. Folds have two threads of their own. Closes share a review, 20 ms later |
| Standing orders | A usual pull only moves the end of a range that the courier reads. Python makes no object for it, and follows no piece. Anything unusual turns the range into single pulls |
| The watch | The courier sets the ranks' alarms and takes their rings. Python wakes once for each move of a window |
| One number | While the ranks keep together, `Cursors` has their least receipt. The producer computes credit once for each group of ranks with the same readers |
| Asks | Nothing is reported because ranks rest, until they have for 10 s. A held put asks (`AskCursors`) |
| Batches | Commits are taken in before a release, a tick or an unusual message, and not at every turn |
| Quiet puts | A native put rings only if an order awaits that rank, or it has made two steps' commits that near has not taken in. Otherwise it polls near's socket |

## What each gains

The whole job with `recover = "together"` on 32 idle cores, before the ranks' calls were native. Each row adds to the last. Three runs each, in turns; the host was disturbed in the first.

| ms | Step, 128 ranks to a broker | Its brokers' processor time | Step, 16 | Its brokers' processor time |
| --- | --- | --- | --- | --- |
| Before | 102.3, 74.5, 74.5 | 669, 585, 586 | | |
| Large bundles, closes and folds | 75.0, 70.7, 71.6 | 653, 614, 591 | 66.5, 63.9, 64.9 | 817, 798, 794 |
| Standing orders, the watch, one number and asks | 66.2, 63.1, 62.1 | 574, 601, 578 | 63.8, 62.4, 63.6 | 720, 750, 717 |
| Batches | 63.8, 64.3, 61.2 | 585, 568, 583 | 61.8, 60.4, 60.3 | 677, 696, 676 |

The ranks took 1,110 to 1,240 ms of processor time in every row. So the last row is within 10% of keeping all 32 cores busy, and these changes can show no more until the ranks are cheaper.
The second row gained less than its prototype, 75 to 56, which had native calls.

The next table is with native calls, on another host. Runs that the host disturbed are in brackets.

| ms | Step, 128 ranks to a broker | Step, 16 | Processor time at 16: ranks + brokers |
| --- | --- | --- | --- |
| All of the above | 57.0, 54.0, 55.5, 57.6, (75.4, 60.6) | 53.8, 50.5, (57.8) | 871 + 740, 823 + 697, (910 + 774) |
| Quiet puts | 55.4, 56.3, 57.7, 60.5, (66.2, 62.8) | 50.9, 49.2, (55.4) | 834 + 693, 808 + 673, (894 + 741) |
| And a crew of threads for large bundles, which is not kept | 57.0, 53.9, 55.4, 55.2, (74.9, 60.5) | | |

Quiet puts gain 3 to 5% at 16 ranks to a broker, in each of three pairs. At 128 they gain nothing that shows, and may lose a little.
The crew's gain is within the noise, as it was in its prototype (51 to 48). It is in [a patch](paths/a-crew-for-large-bundles.patch), which passed the courier's
own tests and the whole job, but has no test of its threads. Try it again where one courier is seen to be busy.

On a dense schedule, whose ranks rest after each step, a broker's step was measured once for each build, on a loaded host:

| Processor time | 8 partners | 24 partners | For each further partner |
| --- | --- | --- | --- |
| 0.7.0 | 5.1 ms | 13.2 ms | 507 µs |
| Now | 5.7 ms | 7.8 ms | 130 µs; the aim was 60 |

## What is left

With about 80 ranks to a broker, on a quarter of the job, the brokers' processor time is shared so:

| Threads | Share | Their work |
| --- | --- | --- |
| The far holder's lines | 40% | Receiving and hashing the second copy. Three quarters of it is the kernel's |
| The main thread | 32% | An object for each put at both holders, a cursor's move for each get at far, and receipts |
| Folds | 19% | The daily mean, on both holders |
| The courier | 9% | Bundles, rings and alarms |

So the next gains are in the bytes of the second copy, and in far's Python for each put and get. Far still takes those in at every turn.

## A dense step with few control messages

The guess was that pulls and cursors are most of what a partner still costs. So a trial had a window of 24 reads and `max_behind = 16`, which gives a stride of 8 where it is 2. Three runs each, in turns, on a disturbed host:

| With 16 partners; with 64 | Segments in a step | The main thread, ms | All threads, µs for each further partner |
| --- | --- | --- | --- |
| As released | 37–39; 112–118 | 5.1, 3.7, 2.8; 9.1, 12.1, 7.9 | 126, 278, 167 |
| The trial | 30–32; 88–94 | 1.9, 3.7, 2.8; 6.1, 7.7, 8.2 | 245, 181, 235 |

It gained nothing that shows, so pulls that stand for good would not reach the aim of 60 either. Bare sockets take 20–23 µs for a bundle each way, on a like host.

A profile with 48 partners was taken on so overloaded a host that it mostly shows ticks. But it shows two walks that grow as the square of the partners, with 4% of the samples between them.
`send_due` looks at every order whenever a bundle lands, and `committed` at every lane in each turn. Neither was changed. They are the first to try at 500 partners.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When does a resting shard report? | At every rest; after 100 ticks if it has over eight partners, as in the first trial; or when asked | When asked. The trial could hold a put for 10 s for a read that had been made, and `status` would have blamed the reader. [flow.m](../protocol/flow.m) has no timer, and never gets stuck |
| May credit precede far's release? | The prototype let it, by a batch and a tick | No. That weakens the bound on far's storage, to save one small message for each stride |
| How often do receipts go to far? | Every 2 s, as in the prototype; or at each tick | At each tick, as before. A longer gap offers more reads twice after a machine's loss. A tick also takes in each rank's note, so `status` is as fresh as it was |
| Is credit one number for a shard? | One, with an exact path beside it; or one for each group of ranks with the same readers | Groups. They are exact for what was reported, so the producer has one path |
| One message for cursor and pull? | The prototype had one | Two. They share a connection and a system call, and either may go alone |
| A futex for credit? | The prototype had one | Not built. Puts of the whole job are rarely held: under one request a step, on an eighth of it |
| Batches of eight? | The prototype's. Its `status` showed "46 of 4" reads behind | No longer than a stride. Slots are freed as early as before, and a survey takes the commits in first |
| Which laggard is awaited? | The first or the last | The last. If ranks finish in the order of their numbers, awaiting the first would have every one ring |

With 48 partners, the first trial of the stride took a broker's step from 25 ms to 16.5, and to 14.4 with a stride of 6.

## Trials that failed

These were prototypes, on a noisy host. None was kept.

| Trial | Result |
| --- | --- |
| 16 threads for the far holder's lines | No gain |
| Two folding threads, without the other changes | No gain |
| Eight shards for each broker | 77 ms became 93 |
| Folding once, and not on both holders | Could save at most 2% |

## What the change of timing uncovered

The simulator's seeds fell differently, and showed four older faults.

- A deposed coordinator refused a checkpoint of a life that its successor had granted, with "another process has joined as this rank". It now writes first, which fails.
- A request for the records was answered after the writes under way, but without them. A rewind could then miss the cut that had just completed.
- A read that a paused rank had pinned kept its ended epoch, with all its pieces, past the one sweep that frees them.
- The simulator itself counted a holder as sound whose disk had rotted under a write that was about to evict the good bytes. It then destroyed the other copy.
