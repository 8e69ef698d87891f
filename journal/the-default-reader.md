# What a get must wait for, when its reader has set nothing

**Problem.** A reader without checkpoints has `lost_reads = "fail"`. [Horizons](horizons-in-place-of-digests.md) made its gets slower than in 0.7.0: the whole
job's step took 146 ms outside a job, where 0.7.0 took 109 and `"accept"` took 51. Each get was made by Python, and sent near a call that near's Python answered.

**Decision.** The horizon stays exact. The get is native, asks by a word in shared memory, and shares one write with the other ranks of its shard.

## What must be on a disk

After an unclean end, the next start must refuse a reader that has read a lost put, and should refuse no other. So it has to tell "the get of t may have
returned" from "the put of t never came". A killed job usually finds readers in the second state, and it loses no put. The start cannot tell it from a power cut,
which may take both the put and every unsynced word about the read. So **one synced record must be written after the rows exist and before the get returns.**
Either disk may be lost, so it goes to two, side by side. Nothing needs one record for each rank.

| Option | Why not |
| --- | --- |
| A horizon that runs many reads ahead, as for `"accept"` | It always reaches past the last put. Every killed job would refuse its readers |
| Begin the write as the get begins, beside the wait for the rows | The same, for each get that was waiting (`early_horizon`) |
| Write as the rows land at near, before any get | A reader that is behind would be refused for a step that it never read |
| Write nothing more once the reader has one unsynced put, since it is doomed already | Each sync at a source would first have to end that state at every reader, and so would wait for their disks. In a job no put is doomed |
| Write the exact horizon without a sync, beside the logs of puts | A power cut can take both, and what is left equals a killed job |
| Name the read for all the shard's ranks whose rows are on the board, once one has asked | Built and timed below. It can refuse a rank for its neighbour's read, does nothing for packets, and gained less than gathering |

## The roofline

The whole job has 62 shards, and each model rank gets two inputs in turn. That needs at least 2 × 62 records a step, or 248 synced writes of 4 KiB, all on the benchmark's one disk.
Such a write took 0.5 to 0.7 ms, and 55 µs of processor time by itself or 100 µs through `FolderDisk`. With its messages, threads and turns it costs a broker about 0.75 ms.

| Bound | Added to a step |
| --- | --- |
| Two writes in turn, on idle cores | about 1.5 ms |
| 248 writes at 55 µs, on 32 cores | 0.4 ms |
| The same at 0.75 ms | 6 ms |

## What each change gains

Outside a job, on 32 idle cores. One run went through all the variants twice, for 24 steps each, and there were three runs. Medians of those six, with their range:

| Native gets, and | A step, ms | The brokers' processor time, ms |
| --- | --- | --- |
| A write whenever none is under way | 76 (73–83) | 1,160 |
| That, for all ranks whose rows are on the board | 68 (67–103) | 1,070 |
| Gathering for up to 3 ms | 73 (66–76) | 1,020 |
| Gathering for up to 10 ms | 68 (67–72) | 1,000 |
| The same, for all ranks whose rows are on the board | 69 (67–71) | 990 |
| **Gathering for up to 40 ms** | **64 (63–67)** | 900 |
| No write at all, which is unsafe | 46 (44–61) | 670 |

So the native get alone took the step from 146 ms to 76. I had expected that to be nearly all, but ranks come to a get over tens of milliseconds, and a shard made
5.3 writes a step where 2 would do. With gathering the write begins when the shard's last rank has its rows, and that rank never queues behind another write.

Gathering delays the ranks that come early. That buys nothing in a long step, so it is used only while an input's batches come within 0.25 s of each other.
A rank that is idle, or that comes only after another's get has returned, would cost each read 40 ms. So after a wait in vain, no batch waits for as long again as all waits have been in vain, up to 10 s.

These figures are of a trial that always gathered, and had neither of those two bounds.

The same trial ran in a job, with logs of puts that were still synced every dozen steps. Those syncs made it noisy. Medians of three were 159 ms (136–163) with a write
whenever none is under way, 189 ms (152–192) with gathering, and 106 ms (83–180) with no write.

## The product is slower than the trial

Medians of three runs of 96 steps, in turns, with the logs of puts as they now are:

| | A step, ms | The brokers' processor time, ms | Native calls a step |
| --- | --- | --- | --- |
| The default, outside a job | **101 (94–103)** | 1,072 | 2,849 |
| The default, in a job | **120 (110–179)** | 1,485 | 2,855 |
| `"accept"`, in a job | 62 (62–67) | 1,040 | 2,880 |
| The same, with an archiver that prevents | 64 (64–68) | 1,095 | 2,879 |

So `"prevent"` costs the models about 2 ms a step, which is within the noise. The default is no longer slower than 0.7.0's 109 ms, but it is far from the trial's 64, and slower
even than the trial's 76 with no gathering.

### The causes

[A trace](paths/trials-in-a-job.patch) timed each call, batch and write, and followed the critical path back from the last get. It found two causes, and the first hid behind the mean.

| Outside a job, ms a step | Steps 1 to 84, by dozens | The last dozen | All |
| --- | --- | --- | --- |
| The default | 69, 72, 70, 79, 65, 70, 71 | **258** | 94 |
| The same, with every close put off for 1.5 s | 69, 68, 71, 73, 71, 72, 68 | 72 | 71 |
| `"accept"` | | | 45 |

1. **A close blocked the disk, which cost 24 ms of the mean.** The archiver's last read is ten steps before the models' last. Its close [has its sources sync their puts](nothing-final-on-unsynced-puts.md),
   which is about 4 GB, in writes of 4 MiB from 48 holders. Each horizon's write queued behind those for up to 0.9 s. The trial had timed 24 steps at a time, and never the end. Any checkpoint or close would do the same.
2. **Each record costs the brokers 1.2 ms of processor time, and each get a second sleep.** That is the other 25 ms. The disk is not the limit: it takes 41,000 synced writes a second from 62 threads, at 53 µs each.
   But a batch wakes six threads in turn, each with cold caches, on cores that 30 ranks share. Its median is 5 ms, of which the write is 1. The critical path spends 32 ms of each step in the two batches,
   and 11 more until their ranks run. With the messages and the gathering but no write, a step in a job took 69 ms, where `"accept"` took 65.

My first guess was wrong. On a busy host, 60% of the batches fell in the 10 s of rest that four waits in vain then caused. On idle cores that rule cost only about 3 ms.

### What each change gained alone

Runs of 96 steps on 32 cores, in three sittings. A cell with several runs took turns with its neighbour. Times are in ms.

| Change | Case | Without | With | Kept |
| --- | --- | --- | --- | --- |
| A rest only as long as the waits have been in vain | In a job | 104, 121, 111 | 108, 107, 108 | Yes. It is within the noise, but has no fixed 10 s |
| **Long writes in parts of 64 KiB, while horizons are written often** | In a job: the last dozen steps | 168, and 149 to 172 in four other variants | 120, 108, 97, 98 | Yes |
| The same, in parts of 256 KiB | Outside a job: the last dozen | 258 | 193 | |
| In parts of 16 KiB | The same | 84 with 64 KiB | 87 | No. Closing took 3.2 s, against 2.2 |
| Every close put off for 1.5 s | Outside a job | 94 | 71 | No. It only moves the sync past the timed steps, and slows every close. In a job it gave 103 for 102 |
| **A native thread appends the records** | In a job | 95, 109, 93 | 86, 98, 89 | Yes |
| Its brokers' processor time | | 1,458, 1,468, 1,413 | 1,283, 1,351, 1,319 | |
| A thread of Python for each log, with no pool | In a job | 95 | 90, with 1,283 in the brokers | No. It is one run |
| Gathering for up to 0.1 s | In a job | 108, 107, 108 | 105, 107, 99 | No. A wait in vain would cost more |
| That, with files of 1,024 records | In a job, with closes put off | 103 | 98 | No. It is within the noise |
| One wake for all of a batch's ranks, by `FUTEX_REQUEUE` | The same | 103 | 100 | No |
| Brokers without `SCHED_BATCH` | In a job | 107 | 106 | No |

Short writes make a sync slower: from the last step to the last close took 1.4 to 1.7 s, against 0.7. They apply only while a broker writes eight records a second, and never to files that go through the page cache.

The host held the runs without the native thread back more than those with it. So its gain is surely 130 ms of processor time, and perhaps 5 ms of the step. A file's first record, its growth,
and any append that has failed still go by the pool, so one piece of code judges every failure. The simulator's disks always take that way, and only tests on real files take the new one.
Six fault tests spoil `os.pwritev`, which the thread goes round. `tests/support/disks/native_writes.py` leads their faults to it, and a second reader found them as strict as before.

[The step's figures](step-figures.md) has the result.

## A stuck disk

A get waited for a stuck disk until its shard had moved, which for near's disk took many seconds. It now does without that disk after a second. The stuck disk cannot say
that it lacks a horizon, and after a power cut it might be the only one left. So the coordinator records it first, as it did for 0.7.0's digests, and again once the
disk has caught up. `horizon.m` fails without each part (`lag_unrecorded`, `lag_unheeded`, `lag_ended_early`).

A horizon far ahead on both disks, for use if only one is left, would need no coordinator. But then any one lost disk would refuse a reader that had lost nothing.

## Not done

- Merges, `between`, months and frames that are built ahead are still Python's gets, and each makes its own call to near.
- A batch that never enters Python, on either holder. It would wake four threads, and could save up to 20 ms of the whole job's step.
