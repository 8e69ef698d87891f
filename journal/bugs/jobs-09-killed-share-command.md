# A killed `broker --share` command hung every machine

`jobs/09`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** Its broker and ranks lived on, and nobody reported their exits.

**Cause.** The broker had a session of its own, and did not watch its parent.

**Fix.** It does. When the parent is gone, it kills that supervisor's ranks and leaves, so the machine counts as lost.

**Cost.** Those ranks go back to their checkpoints.

**Test.** `test_a_command_that_is_killed_takes_its_broker_and_ranks_with_it`, in
`tests/launch/test_every_shared_job_ends.py`.
