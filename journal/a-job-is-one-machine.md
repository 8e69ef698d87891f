# For durability, a scheduler's job is one machine

## The problem

Two copies in memory outlive one machine only if their holders fail apart. In a batch job they do not: the loss of the
first node, or of one `srun`, has the scheduler kill every broker. An independent tester (a model) lost all acknowledged
puts since the last checkpoint in both ways (`jobs/28`, `jobs/24`).

## Options

| Option | Result |
| --- | --- |
| Write on SIGTERM, as 0.6.0 did | Loses all 20 puts of `jobs/28`: 345 MB a shard at 20 MB/s, with SIGKILL after 30 s. A dead `srun` gives no SIGTERM at all |
| Detach the brokers' step from its `srun` | In a trial by the design's reviewer, a model, it passed `jobs/24` and still lost the 20 puts |
| Two steps, with a shard's holders apart | Not built. The job's end kills both |
| Sync if both holders name one job | Passed both in that trial. But a broker that ssh starts in a PBS job names none |
| **Sync if any broker of the run names a job** | Passes both |

It holds even under `durability = "memory"`, since such run files were written under the promise that a put outlives a
machine. `recover = "together"` is exempt: its user has asked to go back to the cut. So no example sets it.

## The cost

`PBS_JOBID=1 python -m benchmarks.exchange CASE`, before and after this change alone, in turns on a quiet machine of 32
cores with one disk. All three runs of each, in ms:

| Case | | Before | After |
| --- | --- | --- | --- |
| `small --steps 200` | p50 | 4.3, 5.1, 4.0 | 35, 40, 39 |
| | p99 | 8.1, 7.5, 6.0 | 55, 57, 61 |
| `blocks --steps 40` | p50 | 53, 57, 53 | 182, 194, 200 |
| | p99 | 83, 74, 64 | 897, 591, 610 |

A synced shard also waits for both its disks after a power cut. With local disks, a next job that lacks a machine
therefore needs `gridlink drain NAME --lost`, where it used to go back to the checkpoints by itself.

## What it broke

- **Stalls.** The guess was that the notice for two frozen disks would cover the synced path. A Slurm job with `lost` at
  10 s was given seven troubles of its file system, of 25 s each, and its two components needed three restarts each. That notice is sent neither if
  one holder has synced and the other not, nor for errors. Now a broker in a job reports a
  stuck or failing disk as work that advances, so `stalled` bounds the wait. The same job then needed no restart, in two
  runs of two.
- **Three of 113 tests of Slurm and absent holders.** Two required the loss that is now prevented, and the third a
  rollback that only copies in memory have. One of them also showed a bug: once a lost node's brokers had moved, its ranks
  that could not restart were forgotten, and the job ended with 1 and not 75.
