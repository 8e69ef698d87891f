# A step that lacks a task idles its job, or passes for finished (open in part)

`record4/failed-launch`. **Found by** an independent tester (a model) of the record of clients' requests, once. Another could not repeat it by freezing a slurmd.

**How it shows.** srun says "task 4 launch failed" and stays. The component is not restarted, and its partners use up their restarts on `PeerStalled`, which names the rank.
It repeats whenever one node cannot open its tasks' output file. If nobody waits for the rank, the other tasks finish, and srun gives 0.

**Cause.** In Slurm 22.05, a task that was never started is no bad exit, so `--kill-on-bad-exit` leaves the others running. Nor does it count in srun's status. The rank
has no life, so the coordinator cannot tell it from one that is slow to join.

**What is fixed.** [A rank that never joined beside its siblings](jobs41-a-rank-that-never-joined-beside-its-siblings.md) now fails the job after srun's 0. Since 0.8.0 that
[holds for every command](../finished-is-a-record.md). The partners' wait is still open if the command calls `srun` itself.

Where Gridlink calls it, it passes `--label`, so every line of a task begins with that task's number. A line that begins with "srun:" is then srun's own, whatever a model prints.
That is what the attempt below lacked. Such a line in the step's first megabyte now ends the step, as a failed launch on that task's node. This is done only for a component that can restart.
The former expected failure of that case is now in tests/slurm/test_failed_launches.py, beside a model that prints the same words.

**What was tried, and undone.** [The patch](../paths/a-failed-launch-read-from-the-log.patch) looks for srun's line in the step's output, and then restarts the step. It cured both
symptoms. But [it failed right jobs](jobs51-01-another-launchs-failure-fails-a-finished-job.md), and [missed a line that was redirected or buried](jobs51-03-a-hidden-failed-launch.md).
My wrong guess was that only this step's srun writes such a line there.

Counting the line only while a rank has not joined was not built. Every rank has not joined at first, so a command that begins by showing an old log would still be ended.
A sound fix needs a sign from each task that it was started, or Slurm's own account of the step.

**Remedy.** Repair or exclude the node, and submit the job again. Tried, with the missing folder made: the next job made every read.

**Tests.** An expected failure of the wait is in tests/known_issues/test_steps_that_lack_a_task.py. `test_a_step_that_lacked_a_task_has_not_finished` in tests/launch/test_failed_launches.py has the fixed part.
