# After a power cut, a rank that no source reaches repeated its reads unmarked

`record4/04`

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** With copies in memory, a model's land rank got its reads again without `frame.repeated`, while its sibling's were marked.

**Cause.** After a power cut, marks go by the puts that a rank's producers had made. This rank has none, and with checkpoints its gets leave no trace.

**Fix.** Its reads are marked as when the producers' digests are gone: up to where its overdue checkpoint would have held them.

**What is left.** Nothing holds such a rank back. One that was over three checkpoint intervals past its component's last complete checkpoint still repeats the later reads unmarked.
They have no values. To mark every read would never end, and would keep the rank off the usual get. That was not built.

**Cost.** Such a rank's reads are marked for three intervals after a power cut, and so for longer than its siblings'.

**Test.** The last in `tests/runs/test_marks_after_a_power_cut.py`, seen to fail without the fix.
What is left is an expected failure in `tests/known_issues/test_ranks_without_sources.py`: with checkpoints every 40, the reads from 130 on are unmarked.
