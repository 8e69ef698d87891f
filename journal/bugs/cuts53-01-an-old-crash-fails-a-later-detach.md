# An earlier crash fails the job of a rank that detaches later

**Found by** an independent tester (a model) of the fix of `cuts52/02`, as `cuts53/01` to `03`.

**How it showed.** Under `together`, a producer was killed at t=20 and recovered. At t=60 a reader's rank detached, and ended on `StepReleased`. The job gave 1,
where 0.6.0 gave 0. So it does if the crash comes while a detached rank only waits for its peers, or is starting. The next job gave 0.

**Cause.** `_starts` in launch/supervisor.py also counts lives that ended before the detach.

**Fix.** [The count is gone](../finished-is-a-record.md). A rank that only waits for its peers is spared, and one that has finished does not start again. A rank that dies
of `StepReleased` now always fails its job, whatever came before, and is told to test `link.detached`.

**Tests.** tests/runs/test_a_crash_just_after_a_rank_has_left.py.
