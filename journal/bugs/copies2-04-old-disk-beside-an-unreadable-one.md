# An old disk beside an unreadable log passed for the whole shard

`copies2/04`, what its first fix left

**Found by** a review of that fix, by a model.

**How it showed.** After a power cut, one holder's log could not be read and the other's disk was an old copy. The synced
run went on from the old state, with no error. So it did beside a damaged log, in 0.4.0 too. And while the broker with the
unreadable log ran, `drain --lost` was refused.

**Cause.** Only the two logs said how far an epoch had got.

**Fix.** Each holder keeps a mark, `SHARD.acked`: the last write that both disks are known to have. Near knows that when it
answers, and tells far. A holder that comes back with no log to show hands its mark to the coordinator, which records it. A
disk that is behind the mark is an old copy. The shard then waits for the unreadable log. If that is damaged or given up,
calls raise `DataLost`, and the next job goes back to the checkpoints. `drain --lost` of a running broker gives up just the
unreadable copies that shards wait for.

Heartbeats carry the marks too, and the coordinator stores them all in one record every 5 s. That serves when a holder's own
mark is gone with its log, as on a new disk. At first marks counted only if a holder had no log, which
[was not enough](disks3-01-old-disk-beside-a-rotten-step.md).

A mark is never ahead of a sound disk, so one bad disk alone recovers as before.

**Evidence that was weighed.**

| Evidence | Verdict |
| --- | --- |
| The records' epochs, jobs and checkpoints | In use already. They miss a copy of the same epoch from after the last checkpoint |
| Ranks that lived on | In use already: a rank says what it has saved when it attaches. A power cut seldom leaves one |
| The unreadable files' numbers and sizes | No. Each holder takes snapshots in its own time, and files are padded with zeros ahead of their records |
| Each holder's own last write | No. A power cut in the middle of a write leaves one sound disk behind the other |
| A mark in a file's name | It could be read whenever the folder can be listed. But a rename at each put breaks `cp -a` of a running broker's folder |
| Marks in the coordinator's records | Used, but seconds late. Exact ones would send every synced step through the store |

**A copy that is only seconds old (`K1`).** Those marks lag, so such a copy beside a lost disk still passed. Each synced epoch now
has two other brokers as `mark_keepers`, and a put is answered only once one of them has synced a mark that reaches it. A lone copy
waits for their word, for up to half of `lost`. The loss is then told with `DataLost`. The mark must follow the holders' syncs:
in `protocol/mark.m`, one that is written beside them refuses a run with one bad disk. Marks through the coordinator would stop
every synced put while the voters are away.

That costs each synced put a round trip and a small sync, given three brokers. Local medians, with one rank, tiny fields and a
load of 60 on 32 cores: 3.4 to 4.2 ms became 5.5 to 6.3 ms. In a job on a busy host, three alternating runs showed nothing beyond the noise: the small
exchange took 57 ms (51 to 58) before and 56 (54 to 58) after. A lone keeper's disk that takes 0.5 s a sync slows each put by that. A backup of a live synced run will also more often be told what it lacks.

At first keepers were chosen only with an epoch. An independent tester (a model) of this fix lost a put after one had been restarted
(`reads31/02`). The coordinator now replaces them as it reviews the shard.

**Still open.** If no keeper answers within a second, or there is none, puts go on without.
What is left then is byte for byte what one lost disk and a slightly earlier power cut leave, and that must recover by
itself. `tests/known_issues/test_disks.py` has that case.

**A further attempt** let a put go on only once the coordinator had found no fit keeper
([the patch](../paths/puts-wait-for-any-mark-keeper.patch)). The expected failure then passed, and so did the 32 other tests of old disks. It
was not kept, for two reasons, both seen with three real brokers:

- One fault ended the run. With a third broker that ran but could not write its mark, a put raised `NotSaved`, though both holders were sound.
- The loss remained. With the third broker killed, the run went on from t=20 in place of t=30, as it does without the patch.

Whatever the rule, a run must go on with two brokers, so some puts are on two disks only. Put one of those back by a second and wipe the other, and no
byte of such a put is left anywhere. The coordinator could note that puts go unmarked, and refuse a lone copy afterwards. That would refuse
every sound lone copy too, which is the far commoner case. A wrong guess: that a cut link between near and its keepers would hold the puts.
In the simulator they went on.

**Cost of the holders' marks.** For each synced write, one small message and one write to the page cache on each holder, which no put waits for. One
more sync a second for each busy shard, and one write to the store every 5 s. Placements have two more optional fields.

**Test.** `tests/runs/test_old_disk_beside_a_bad_one.py`. In the simulator, marks outlive every fault of a disk, so a mark
that is too high would stop a run there.
