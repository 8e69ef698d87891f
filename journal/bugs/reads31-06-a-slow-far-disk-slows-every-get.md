# A far holder's slow disk slows every get (open)

`reads31/06`

**Found by** an independent tester (a model) of the fixes for power cuts.

**How it showed.** With copies in memory, the disk of a reader's far holder took 0.5 s a sync. The reader had no checkpoints, and each get took
0.5 to 1 s, against 1 ms in 0.6.0. Status named nothing, and the copy stayed, though three brokers could take it.

**Cause.** Since the fix of `K11`, such a get waits for both holders' disks. `GetGate` does without a disk only if it takes 1 s,
and a disk is named and left only at 2 s.

**Fix.** None has been tried.

**Test.** `tests/known_issues/test_half_slow_disks.py`, expected to fail.
