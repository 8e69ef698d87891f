# A slow third disk slows every synced put (open)

`reads31/01`

**Found by** an independent tester (a model) of the fixes for power cuts.

**How it showed.** Of three brokers, the one that held nothing took 0.5 s a sync. Every synced put then took 0.52 s, against 0.011 s in 0.6.0.
Status said "Nobody is held up".

**Cause.** Since the fix of `copies2/04`, a put waits for a third broker's mark. `MarkGate` does without a keeper only if it takes 1 s,
and status names a disk only at 2 s.

**Fix.** None has been tried. Opening the gate sooner would leave more puts open to `copies2/04`.

**Test.** `tests/known_issues/test_half_slow_disks.py`, expected to fail.
