# A failed launch idles its job if srun's output is redirected (open)

`jobs51/03`. **Found by** an independent tester (a model) of Slurm jobs.

**How it shows.** With `srun ./ocean > ocean.log 2>&1`, one node fails to launch its task. The job idles for `timeouts.stalled`, and the reader raises `PeerStalled`.
Only ocean.log says why the rank has not joined.

**Cause.** That of [any step that lacks a task](record4-srun-outlives-a-failed-launch.md). The attempt to fix that read the last 4 MB of the command's output. So it missed this case,
and one in which the other ranks printed over 4 MB between two looks. The attempt is undone, and all three now behave alike.

**Fix.** None. This case shows that no reading of the command's output can be one.

**Remedy.** Repair or exclude the node, and submit the job again. Tried, with the missing folder made.

**Test.** An expected failure: the `hidden` case in tests/known_issues/test_steps_that_lack_a_task.py.
