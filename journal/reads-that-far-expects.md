# A get with no round trip

**Problem.** Each get asked far to confirm its life, and afterwards told far of its note. That is two sends, a wait and a receive in the rank, two
wake-ups of far's thread, and two calls for far's Python to take in. With 30 ranks on a core, the wait also costs the rank its caches.

The confirmation does three things. It stops an earlier life, it puts the read on far's record in case near's machine is lost, and it keeps the read within its horizon.

**Decision.** A native put does all three for the gets that follow it. Just before its piece it sends `ExpectReads`, with the next read of each input
that is due by the next put. Far's answer to the put shows that far has that message too. Those gets then await no answer, and only tell far of their notes. [Rule 8](../protocol/README.md#gets-release-and-credit) has the details.

## Options

| Option | Verdict |
| --- | --- |
| The prototype's *fence*: a get says nothing to far, up to its horizon | Five checks of `get.m` fail after a failover. Marks would reach to the horizon, so a lost machine would mark up to 64 reads that were never made. A reader without checkpoints would be offered reads that near had released |
| Send the `ConfirmLife` early, with the put | It counts as asking, so far would let the last read go. A model that restarts at its last get could not repeat it |
| Let each `Noted` announce the next read | A note does not show that its get has returned, and a model that computes for long would always have a read in doubt |
| Expected gets send no `Noted` either | Built first, and undone. If near is lost before its next tick, far lacks that read. A consumer whose threads cannot run then holds its producer for ever. `credit.m` had this as `cursor_rides`. I had counted on the progress thread, and the simulator's case passed only because its seed drew `wait=False` |
| Let far infer the reads from the put's time | No message at all, but it guesses the model's order of calls |
| **Name the reads in one message before the put** | Built. Far is never more than one read behind, as before, so `next_time` and the marks keep their promises |

It serves every rank that puts and then gets. A rank that only reads, such as the archiver's, keeps its round trip. So does a second get of one input between two puts.

## An earlier life

The first form let a zombie make its one expected read, if its near holder had been frozen and replaced, and no news had reached it. That would have weakened a promise.
The expectation now lasts 0.25 s, and in the first 0.25 s of an epoch far holds back the join of a rank whose read may be expected. A process takes longer than that to start.
Within one epoch nothing waits, since near closes the earlier life's words.

This is the protocol's only use of clocks for safety. A machine whose clock stands still while it is paused is left with the second guard: such a get polls its sockets before its note.

## What it costs

If a machine is lost between a put and the gets after it, those reads are marked `repeated` though they had not begun. Before, only a get under way was.

## Checked

`get.m` holds with expected reads in its three configurations without syncs, and five variants fail. `tests/simulator/test_expected_reads.py` drives the C code through a lost machine, a zombie that hears no news,
and a horizon that is not renewed, each also without its rule. A fourth case freezes the consumer and takes its near holder.

## What it gains

The whole job with `recover = "together"` on 32 cores, in turns, in ms. This is the first form, whose expected gets sent no `Noted`. The host disturbed the runs in brackets.

| | Before | After |
| --- | --- | --- |
| 16 ranks to a broker | (63.8, 71.3), 53.0 | (77.7), 53.8, 50.1 |
| 128 | (90.9, 103.2), 62.5 | (86.1), 60.9, 53.8 |
| A core for each rank | (40.4, 53.4), 33.5 | (33.0), 34.6, 33.1 |
| Processor time of ranks and brokers in the last pair, at 16; at 128 | 846 + 714; 935 + 557 | 770 + 671; 793 + 469 |

So the one quiet pair gained 5% at 16, 14% at 128, and nothing with a core each. The prototype had promised 15 to 20%.

The form that was kept has been timed only on an eighth of the job, on four cores of a busy host. Its gain is near the noise there.

| Processor time of ranks and brokers for a step, ms | Three runs, in turns |
| --- | --- |
| Every get is confirmed | 136, 156, 144 |
| **Expected reads** | 125, 134, 144 |
| And no `Noted` | 133, 125, 132 |

## Where the step goes now

These are shares of all 32 cores, from three seconds of `perf` in the first form. The first column's run was disturbed.

| % | 16 ranks to a broker | 128 | A core each |
| --- | --- | --- | --- |
| Idle | 6 | 30 | 50 |
| Ranks | 49 | 45 | 32 |
| (the interpreter and NumPy, with the benchmark's checks) | (25) | (22) | (8) |
| (the kernels, with copies and hashes) | (8) | (7) | (14) |
| Brokers' main threads | 28 | 8 | 3 |
| (the interpreter) | (19) | (6) | (2) |
| Threads for folds | | 6 | 7 |
| Couriers | 9 | 4 | 0 |
| Far's lines | 7 | 7 | 8 |

On an eighth of the job, a step's 108 ms of processor time were 21 in `put`, 18 in `get`, 19 in the benchmark's own code, and 50 in the brokers. The bare probe takes 30 ms a step, and YAC 56.

- **At 16 the cores are full, and the brokers' Python is the largest part that could go.** A broker takes 7 turns and 12 messages in a step. Its profile is flat. Ticks and receipts have 17% of the main thread, folds 15%,
  far's taking in 16%, near's 11%, release and credit 12%, and windows and pulls 7%. Far already takes its calls in three batches a step, so further batching there has little to gain.
  Without the interpreter's 19%, the step would be at 0.65 of YAC's. That needs a shard's pieces and cursors in tables that C keeps, and was not built.
- **At 128 a third of the cores idle.** The brokers' two threads for folds spend more time in the interpreter than in the kernel that folds.
- **With a core each, the step is the chain of one ocean rank.** It writes 14 MB, waits about 7 ms for far to receive them, builds its frame and checks it. Sending each field as soon as it is written could hide about 4 ms of 33.
  A frame's head holds its body's digest, so that changes the framing. It was not built.

## Trials that were not kept

Each ran twice on an eighth of the job. The figure is the brokers' processor time over the ranks', which was 0.895 and 0.882 without any. The first four are in [a patch](paths/four-trials-in-the-brokers.patch).

| Trial | Result | Verdict |
| --- | --- | --- |
| Near passes a receipt on only once the rank has rested for a tick | 0.849, 0.857 | 2% of the step, and a lost machine would offer reads twice for twice as long |
| A settlement waits 15 ms for other couplings' cursors | 0.873, 0.892 | No gain |
| Folds of 16 pieces in place of 8 | 0.882, 0.861 | 1% of the step, for twice the memory |
| A stride of three reads in place of two | 0.879, 0.868 | 1%, and fewer calls are native |
| Huge pages for the brokers' heaps, in case cold Python is mostly page walks | 0.884 and 0.886, against 0.865 and 0.869 just before each | No gain |
| Prefetching a spare frame's arrays, link by link, before they are checked | A get's time over a put's fell from 0.91 and 0.88 to 0.86 and 0.81 | 1% of the step, and it needs the interpreter's private layout |
