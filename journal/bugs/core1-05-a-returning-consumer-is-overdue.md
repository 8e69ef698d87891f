# A consumer that came back deadlocked its producer

`core1/05`

**Found by** an independent tester (a model) of the core.

**How it showed.** It had checkpoints, and its subscription had ended. It began at `next_time`, and both got `Deadlock`
in every job.

**Cause.** Its next checkpoint was overdue, counted from one whose reads were gone.

**Fix.** In that case it is counted from the oldest read that is kept.

**Cost.** None.

**Test.** `tests/runs/test_where_an_input_begins.py`, its last test.
