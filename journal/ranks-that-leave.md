# Checkpoints without a rank that has left

**Problem.** One rank of a reader with checkpoints detaches and exits. No later checkpoint is complete, so three intervals on the
producers wait, and the run fails (`cuts31/03`).

| Option | Verdict |
| --- | --- |
| Give the rank its component's `restart_time` | It has no restart file for that. The model's variant `one_restart_time` shows it |
| Do without any detached rank, closed or not | A detached rank that still takes checkpoints would get another `restart_time` than its peers whenever it lagged. That program is right today |
| Do without a closed one at the very next checkpoint | Ranks that close on either side of a run's last checkpoint would restart apart, and one would find its reads gone. They recover today |
| Do without it once the others are two checkpoints on, or at the job's end | It failed chains under `mpirun` that had worked (`cuts41/02`) |
| The same, but a rank that would repeat a read only if a put before `run.end` would wait, or the job would make no progress | Chosen. Nearly every run that gets so far failed before |

Once a rank is left behind it stays so, in later jobs and after edits, until a rewind reaches its checkpoint. Otherwise each job
would wait for a rank that may not be started at all.

**The shards must know too.** The last rank of a shard tells the coordinator of a checkpoint, and a disk counts only if all
its ranks have the last complete one. So the closing rank first has both disks note that it has left. It then tells of the checkpoints
that its shard had held for it, since the others may already be waiting for a put.

**What the model found.** It was written to check the fix of `cuts31/05` too, and broke that in two ways. Both are in
[that bug's file](bugs/cuts31-05-detached-reader-keeps-abandoned-reads.md).
