# After a power cut, two consumers read two versions of a step

`known/12`

**Found by** an independent tester (a model), who showed it from the list of known faults.

**How it showed.** On several machines, a model that does not restart to the same bits put the lost steps anew. One
consumer had the old values and another the new, and nothing was raised.

**Cause.** The digests by which a replay is compared were only in memory, with the pieces.

**Fix.** Each holder appends its digests to a small file of their own, and far answers a put only when it has done so. After a
power cut, a lost step that is put with other values raises `ReplayMismatch`. [The decision](../digests-on-disk.md) has the
options, and what remains.

**Cost.** One synced write of 4 kB on each holder for each step, which a put waits for, up to a second. Until a model has put its lost
steps again, its puts go by the log.

**Test.** `tests/runs/test_replays_after_a_power_cut.py`. The simulator does not have these files.
