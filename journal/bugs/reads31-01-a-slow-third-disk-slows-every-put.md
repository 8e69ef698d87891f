# A slow third disk slowed every synced put, and nothing named it (open in part)

`reads31/01`

**Found by** an independent tester (a model) of the fixes for power cuts.

**How it showed.** Of three brokers, the one that held nothing took 0.5 s a sync. Every synced put then took 0.52 s, against 0.011 s in 0.6.0.
Status said "Nobody is held up".

**Cause.** Since the fix of `copies2/04`, a put waits for a third broker's mark. Nothing timed the writes of marks, and status named a disk only at 2 s.

**Fix.** A broker now times those writes with its others, and the disk is [compared and named](reads31-06-a-slow-far-disk-slows-every-get.md).
With four brokers or more there are two keepers, and the quicker one answers.

**Cost, which is kept.** With three brokers, puts still wait for the named disk, since no other can keep their marks. To do without it would leave
the last puts open to `copies2/04`, which loses data. The tester's script therefore still measures 0.52 s, beside status's line on the disk.
Draining that broker gives the speed back, at that risk.

**Test.** `test_the_slow_disk_of_a_broker_that_keeps_only_marks_is_named`, in `tests/simulator/test_half_slow_disks.py`, seen to fail without the fix.
At first it replaced the expected failure that asks for quick puts with three brokers, and a second reader found that weaker. That one is back, in
`tests/known_issues/test_a_slow_third_disk.py`.
