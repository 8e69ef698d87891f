# A shutdown of the first node left the job idle

`record3/04`

**Found by** an independent tester (a model) who checked records of runs under Slurm.

**How it showed.** In two of seven shutdowns, the job stayed RUNNING with no process, and was never requeued. So did one whose first node
was lost just after the run had stopped.

**Cause.** The tasks that would requeue the job were the brokers' own. A shutdown sends SIGTERM to their sruns, which answer by killing their
steps. After a stop they were gone anyway.

**Fix.** Up to three nodes run a step of witnesses, which starts before the brokers and lasts until the job ends. Its srun is killed at once,
with the child that srun forks to end a step after its death. So nothing on the first node can take the witnesses with it.

| The job | They requeue it if |
| --- | --- |
| Runs, and had a supervisor in the last three minutes | The first node has been silent for `lost`, and no supervisor answers by way of the folder |
| Runs | Slurm has taken the first node from it |
| Fails, by a signal or with its run not stopped | The first node is down, or its slurmd misses three knocks before it has given the node back |
| Is cancelled, or completes | Never |

| Other ways, not built | Why not |
| --- | --- |
| The supervisor requeues on SIGTERM | It cannot tell a shutdown from `scancel --signal=TERM --full` |
| A witness detaches itself from its step | A cgroup would still hold it |
| The witnesses end with `run` | A shutdown may let `run` end before the power goes |

**What failed.** At first they also requeued a job that had given its first node back. Slurm 22.05 then counts that node again; SchedMD's
commit 3506ca12ef mends that. If it was set down in the next 20 s, a sound node was not freed, and the job waited: four of twelve runs of `jobs/24`.

**What is left.** So a shutdown whose slurmd outlives the job's processes still ends the job as failed, with no requeue:
tests/known_issues/test_slow_shutdown_under_slurm.py. A loss before the survey of the networks has ended has no witness. A step without its
srun was run only on Slurm 22.05.

**Cost.** One more step at each start, which was not timed.

**Test.** tests/launch/test_slurm_first_node.py.

The expected failure once passed, in one of five runs: the job was requeued, probably by a broker's task that had outlived the script.
It now waits until the brokers' steps, and then the job, have ended.
