# Two failed launches passed for one crash that repeats

`jobs41/08`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** One node's slurmd was stopped for 40 s as a model's `srun` began. After the second failure the job gave 1, and the chain ended.

**Cause.** srun's failure to launch was taken for the model's crash, at the same step and in the same way.

**Fix.** If srun says that it has not reached a node, the task is restarted up to `--restarts` times, and the job then gives 75. Its words are those of
Slurm 22.05. With others, the old rule holds.

**Cost.** None.

**Test.** `tests/launch/test_failed_launches.py`, with a script in srun's place. It was seen to fail without the fix. The tester's script, under a real Slurm, holds too.
