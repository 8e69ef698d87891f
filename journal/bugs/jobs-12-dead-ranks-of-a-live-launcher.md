# Dead ranks of a launcher that hung were never restarted

`jobs/12`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** Their healthy partner was restarted five times, and the run ended with 1.

**Cause.** The supervisor knew only of its own children's exits.

**Fix.** The coordinator remembers each rank without a process at which a wait has ended. After 0.6 of `lost` it calls
the rank missing, and the supervisor restarts its task.

**Cost.** Each supervisor asks ten times in `lost`, which takes no survey.

**Test.** `test_a_dead_rank_is_restarted_though_its_launcher_hangs`, in `tests/launch/test_what_counts_as_finished.py`.
