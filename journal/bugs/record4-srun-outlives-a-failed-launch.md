# A step that lacked a task idled its job, or passed for finished

**Found by** an independent tester (a model) of the record of clients' requests, once. Another could not repeat it by freezing a slurmd.

**How it showed.** srun said "task 4 launch failed" and stayed. The component was never restarted, and its partners used up their restarts on `PeerStalled`.
It repeats whenever one node cannot open its tasks' output file. If the other tasks could finish alone, srun and the job gave 0.

**Cause.** In Slurm 22.05, a task that was never started is no bad exit, so `--kill-on-bad-exit` leaves the others running. Nor does it count in srun's status. The rank
has no life, so the coordinator never called it missing.

**Fix.** Ten times in `timeouts.lost`, and after an exit with 0, the supervisor looks for that line in the step's output. It is then a crash that is
not the model's: the step is restarted, and after `--restarts` times the job gives 75. A component that cannot restart fails the job, in srun's words.

**Cost.** Each look reads the last 4 MB, at most, of each step's log. A command that calls srun twice has crashed if either launch has failed, even if it tries again itself.
An srun that is hidden in a script is not looked at, nor is `mpirun`'s. Its partners raise `PeerStalled`, as before.

**Test.** The last two in tests/launch/test_failed_launches.py, on a real Slurm. I saw both fail without the fix.
