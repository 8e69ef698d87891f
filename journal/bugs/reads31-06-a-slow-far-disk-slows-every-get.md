# A far holder's slow disk slowed every get

`reads31/06`

**Found by** an independent tester (a model) of the fixes for power cuts.

**How it showed.** With copies in memory, the disk of a reader's far holder took 0.5 s a sync. The reader had no checkpoints, and each get took
0.5 to 1 s, against 1 ms in 0.6.0. Status named nothing, and the copy stayed, though three brokers could take it.

**Cause.** Since the fix of `K11`, such a get waits for both holders' disks, as puts do for their digests or their steps. A disk was named and left only at 2 s.

**Fix.** A broker tells of any write that is 0.2 s late, at most every 5 s. The coordinator then has it and two others write a block at the same moment.
A disk that takes 0.2 s, and five times as long as the quicker of those, in five rounds 2 s apart, is named, and its far copies move. It is cleared by
the same comparison. In the tester's script, gets took 6 ms from the tenth on.

| Other ways, not built | Why not |
| --- | --- |
| Name a disk at 0.2 s, with no test | Idle brokers tell of no lag. On one slow file server, the busy ones would be named, and their shards would move for nothing |
| Have `GetGate` do without it sooner | That mends gets alone, and leaves the trace on one disk |

**Cost.** Three small writes for each round. A disk is left after about 10 s. One whose syncs take under about 0.3 s may go unnoticed, since writes are looked at ten times a second.

**Test.** `tests/simulator/test_half_slow_disks.py`, for both durabilities and for producers too. Its tests of naming were seen to fail without the fix.
