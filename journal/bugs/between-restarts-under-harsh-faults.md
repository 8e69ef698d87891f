# Restarts of a reader between puts

**Found by** the simulator: 4 of 1,266 seeds with `--harsh --between`. They had three causes, and the referee was right
each time. No saved step was lost, and no value was wrong.

## `StepReleased` at the cut (seed 7500227)

The ocean puts every 4 steps, and the cut is at 6. The reader's get at 8 asks for the put at 12, which releases the put
at 4. If it dies while it waits, it has made no read beyond those that the cut allows. So under `recover = "together"` it
was let in with no rewind, and its get at 6 failed. One crash is enough. The cut's own copy still had the put.

**Fix.** A rank is past a cut once its position is, whatever puts it has taken. A get asks for a put only when both
holders have its position.

| Other option | Verdict |
| --- | --- |
| Call a rank past once it has asked for that put | No. The holder or disk that survives may not know of the asking |
| Keep every put back to the last cut | No. That is the storage that `"together"` exists to save |

**Its kind.** An ordinary input had the same hole, in a synced shard. Near reported a get that had begun, while its disks
still lacked the read before. After a power cut the rank seemed to stand at the cut, and that read was gone. Under
`"together"`, such a shard now releases only by reads that were made. No seed had shown this; the model and a script do.

## `next_time` went back (seeds 7500478 and 7500544)

The position went to far, and nothing waited for near's answer. Gets from the two held frames need only far's
confirmation, so any number could return while the log was late. A failover or a `down` then took near's copy.

**Fix.** A get returns only when both holders have its position, as an ordinary get does with its cursor.

**Cost.** One more hop in each get, and in a synced shard a wait for the disks. `benchmarks.combining` with 4 + 4 ranks,
4 fields, tiny grids and 96 steps, old and new in turns on a host with a load of 50, as `between / plain` in the mean:

| Machines | Before | After |
| --- | --- | --- |
| One, synced | 0.69, 0.68, 0.68 | 0.75, 0.67, 0.67 |
| Two | 0.67, 0.57, 0.69 | 0.75, 0.66, 0.70 |

That disk syncs quickly. On a slow one, each such get waits for a sync, unless the model has computed for long enough
that the progress thread has told the position.

## `PeerLost` (seed 7700091)

This had nothing to do with `between`. A rewind asked a shard whose broker was away for 65 s. Its waits grew by half each
time, without limit, so it slept for 29 s while the shard was back, and the refused models stayed down.

**Fix.** A command's waits stop growing at eight times the first.

**Tests.** `tests/simulator/test_between.py`, and in `test_together.py` the power cut. Rule 27 and `protocol/between.m`.
