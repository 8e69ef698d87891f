# The rank's side of the usual step

## The problem

In 0.5.0 a get took five messages, all through Python: a confirmation and its answer, a cursor, its log entry, and near's answer. While any was
unanswered, the rank polled its board every 2 ms. A get made 64 Python calls, and `get(out=)` took 1.35 times as long as a plain one.

## The cursor

| Option | Verdict |
| --- | --- |
| A word in which the rank tells near its cursor, as first modelled | Not needed. A read is noted only after far has confirmed it, so the note shows what far has |
| The confirmation carries only the previous cursor | No. Release would lag by one more step |
| **The confirmation counts as asking for its read** | Built. It is what a get that waits 0.25 s did already. Far adds what it has confirmed to a join, since near may not have seen it |
| Far learns of a finished read only at near's next tick | No. If near dies within that tick, while compiled code keeps the rank's GIL, the producer never gets its credit (`cursor_rides` in `credit.m`) |
| The note goes with `MSG_MORE`, so that the kernel sends it with the next message | No. The kernel waits 0.2 s, and far has sealed by then |
| **The note goes to far at once, with no answer** | Built. A native thread takes it. It costs the rank one send |
| Each rank wakes near after each get | No. Near sets an alarm word, in one lagging rank at a time |

A synced shard still logs each cursor, since its disks must have it.

The models found one bug. When a get was taken back, near dropped that rank's words without taking in the earlier notes.

## What a call costs

With 30 ranks on a core, a bytecode takes about 85 ns. `perf` puts the samples on the loads of globals, attributes and types, so they are
misses of the caches and the TLB. A call therefore costs what it touches. The usual get is one object with slots, and is tried once for each read.
The put has no second path: it only keeps the views of its slots.

Huge pages for Python's heap might cure the misses. They were not tried, since the heap is the model's.

## Straight into `out`

A get that raises must leave `out` unchanged, but near may reuse a bundle while a rank reads it.

| Option | Verdict |
| --- | --- |
| Build into `out`, and begin again if the stamp has changed | No. A stop or a successor then raises, with `out` changed |
| Copy the rows first | No. That is the same copy |
| **The rank pins the read, and near spares its bundles** | Built, and in `board.m`. Masked and strided arrays, merges and budgets still take one copy |

That left `out=` 11% slower than a plain get. The rest was not the copy, but the making of the frame's masked arrays over the model's.
Using them again ([frames-over-out.patch](paths/frames-over-out.patch)) cut the ranks' extra user time from 13–24% to 2–9%, on a busy host. But their views kept
the model's arrays alive, so `resize` and `mmap.close` failed. It was taken out. They are made only if the frame is looked at.

## What each change gains

Times are in ms, on 32 cores. Each pair of commits took turns, three times.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The prepared get and put | Whole job, 977 ranks | 105.1, 93.2, 100.7 | 92.0, 89.8, 90.3 |
| | Its ranks' processor time | 1524, 1396, 1441 | 1295, 1268, 1270 |
| | `blocks`, p50 | 58.5, 56.7, 56.5 | 53.6, 53.2, 53.5 |
| | `blocks --out` | 74.1, 72.0, 72.3 | 60.3, 59.3, 57.2 |
| | `small` | 4.55, 4.57, 4.64 | 4.48, 4.36, 4.35 |
| | `small --out` | 5.54, 5.29, 5.16 | 4.72, 4.69, 4.69 |
| Bundles for all, in place of packets | Whole job, 977 ranks | 285.4, 110.9, 124.3 | 88.3, 94.7, 105.2 |
| A get's messages encoded once | Whole job, 977 ranks | 87.9, 88.3, 84.0 | 88.9, 85.5, 80.4 |
| | Its ranks' processor time | 1281, 1241, 1235 | 1283, 1212, 1212 |

Bundles for all were also timed where ranks have their own cores, and lose there: `small` takes 13.1–21.0 against 4.5–5.6, and the job of 29 ranks 44–46
against 32–57. So only a shard with more ranks than cores now prefers them. That host was disturbed.

Encoding once ([frames-encoded-once.patch](paths/frames-encoded-once.patch)) was expected to save a tenth of a rank's time. Its gain is within the noise, and the
simulator could not drive it, so it was taken out.

In a quarter job on a busy host, a rank now spends 51% of its time in the interpreter, 24% in the kernel, 8% in numpy and 6% in Gridlink's kernels.
That includes the benchmark's own work. No Python function takes over 6%.

The new cursor, and two other changes, were not timed alone. A rank shows its timing in its segment, where it had woken far's Python once a second. And a calm progress thread
wakes every 7.5 s, or when near has news, where it had woken every second.
