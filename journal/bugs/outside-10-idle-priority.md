# No broker started at idle priority

`outside/10`

**Found by** an independent tester (a model) of a run's surroundings.

**How it showed.** Under `chrt --idle`, an ordinary user's brokers died of `PermissionError`.

**Cause.** They asked for `SCHED_BATCH`, which is only a tuning.

**Fix.** A refusal of that, or of TCP's `reno`, is ignored.

**Cost.** None.

**Test.** `test_brokers_start_where_they_may_not_be_tuned`, in `tests/launch/test_odd_surroundings.py`.
