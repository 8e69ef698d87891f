# An earlier crash fails the job of a rank that detaches later (open)

**Found by** an independent tester (a model) of the fix of `cuts52/02`, as `cuts53/01` to `03`.

**How it showed.** Under `together`, a producer was killed at t=20 and recovered. At t=60 a reader's rank detached, and ended on `StepReleased`. The job gave 1,
where 0.6.0 gave 0. So it does if the crash comes while a detached rank only waits for its peers, or is starting. The next job gave 0.

**Cause.** `_starts` in launch/supervisor.py also counts lives that ended before the detach.

**Fix.** None was tried, and there is no test. Left to try: count a broken life only if the rank had detached by then. The fix of `cuts52/02` stays,
since its bug was a false 0.
