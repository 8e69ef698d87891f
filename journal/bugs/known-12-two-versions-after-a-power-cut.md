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

## Beside a bad disk

Only far's file was waited for, and not if it failed or took a second. So one full, stuck or lost disk left the last steps
uncompared, and no file at all passed for no lost steps. A put now waits for both disks, and a shard with no whole file refuses its
producers once. A stuck write of digests now counts as a stuck disk, so the shard leaves it.

**Cost.** Two messages for each batch of puts. Each epoch of a shard in memory begins with one synced write on each holder. Puts stop
while every disk is stuck. Placements and shard files each have one more optional field.

**Test.** `tests/runs/test_digest_comes_first.py`.

**Changed test.** `test_puts_go_on_when_no_disk_takes_their_digests[stuck]` demanded that a step be seen of which no disk has a trace.
In its place, puts must go on if both holders' disks are stuck, and must wait if every broker's is.

**Found on the way.** After a power cut, a shard whose only copy was on a failing disk was given the same two holders anew at every
review, and so never served. That placement now stands while it works.

**After `DataLost`.** A synced shard keeps no digests beside its log, so steps that an old copy lacks cannot be compared. The error now
says so, and advises `gridlink rewind`.

**A second reading.** A developer (a model) who had not written the change found the old case wrong: no promise has puts go on with every
disk stuck. The new ones are stricter about the replay. At its request, 200 exchanges now also run beside stuck disks.

## A stuck disk beside a lost one

The stuck disk's file passed for whole. The coordinator now records that it lags before far does without it, so the producers are refused.
The test is in `tests/known_issues/test_disks.py`.
