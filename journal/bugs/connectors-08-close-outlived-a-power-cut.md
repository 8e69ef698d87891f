# After a power cut, the archiver missed the whole next job

`connectors/08`, `experiments/09`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** The ocean had closed when all processes were killed. In the next job the archiver got `EndOfStream`
before the ocean had joined, and `run` exited with 0.

**Cause.** A synced run has no fence after a cold start, so the close stood, and the supervisor said nothing as it began
a job.

**Fix.** A job begins with a `Relaunch` that names every launched component, and no task starts before it is answered.
See [closes](../closes.md).

**Cost.** One request before the ranks start. They no longer load while the coordinator is being elected.

**Test.** `test_a_close_before_a_power_cut_does_not_count_in_the_next_job[ocean-air]` in
`tests/launch/test_closes_and_restarts.py`.
