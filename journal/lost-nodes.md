# Jobs that lose more than one spare covers

## The problem

One lost node cost 5 s. Losses that are as ordinary on 1,000 nodes cost minutes, or the chain of jobs. These were measured on simulated
Slurm nodes, with all settings at their defaults.

| Lost | Before | Cause |
| --- | --- | --- |
| A node with ranks of every component, one of which has no checkpoints | Idle for 395 s | The supervisor heard of a loss only when a spare was offered or a step ended. Each `srun` waits for its dead node |
| Both holders of a shard | Silent for 389 s, then status 1 | Neither name was offered to a spare. Later, every join raised `DataLost` |
| More nodes than spares | A new wait in the queue | Ranks could move only to a free node |
| The first node | Idle for 438 s | Nothing else in the job watched it |

## Who notices

The supervisor now asks the coordinator which brokers are absent, for how long, and whether a shard needs them. The answer takes no survey.
`launch/slurm/losses.py` makes every decision from it. Under `--share`, a supervisor acts on it only once a rank has crashed. It then stops
the run, and blames the lost machine. The run's record says that this was a loss, so every command exits with 75.

## Two voters

Without a majority nobody can stop the run, and the commands asked for a coordinator for six times `timeouts.lost`.

| Option | Verdict |
| --- | --- |
| Give up at the first crash, if no coordinator answers | A machine whose ranks have finished, or wait for live ones, sees no crash |
| Ask the machine's own broker whether it has a coordinator | A coordinator outlasts its quorum |
| **Each supervisor asks the coordinator every 5 s** | Built. On 1,000 machines that is 200 small requests a second, which was not measured |

Records that take no writes count as stalled while two voters' brokers answer, for up to `timeouts.stalled`. The same rule keeps a checkpoint
waiting, which used to fail after `lost`. The first version asked only through the machine's own broker, so one
frozen broker would have ended a healthy share.

## Both holders

| Option | Verdict |
| --- | --- |
| Replace both after a timeout | Unsafe. One may only be cut off, with the last copy. `both_lost.m` shows it, as `replace_the_silent` |
| Wait for Slurm to give the nodes up | Safe, but takes 300 s |
| Replace a broker once its lock is free, on its own disk | Chosen. A broker holds its lock for as long as it can use that disk |

The rollback is a new generation, so the ranks and the lost shards see a power cut, and no new recovery was written. The other shards keep their
memory. A replay is compared with the digests on the lost holders' disks. If the file server keeps a dead node's locks for longer than
`timeouts.lost`, the job exits with 75 instead.

Killing random pairs under load (`tests.chaos.supervised --pairs`) found two faults within six blows. Two losses at one step passed for a
model that always crashes there. And a change of types for monthly periods had made a digest file with lost steps unreadable.

A wrong guess: a simulated test of the differing replay failed, and looked like a hole in the rule. That simulator kept no digest files. The
test now uses real brokers.

## More nodes than spares

The lost node's ranks go to the emptiest node whose memory holds both. Each node notes its peak in the run's folder, since a dead node cannot be
asked. Doubling up slows every step of the job, so it waits until the node is known to be dead, or for `timeouts.lost`. Ranks with GPUs do not
double up.

## The first node

A standby supervisor was rejected. Slurm runs the batch script on the first node, and ends or requeues the job when it gives that node up, even
under `--no-kill`. A standby could therefore run only until `SlurmdTimeout`, 300 s by default. Nor could it run the rest of the script, which
submits the next job.

So the other nodes knock at the first, about once a second between them, and requeue the job. A node that is cut off would see the same silence.
It therefore also asks the supervisor by a file, and acts only if that goes unanswered for `timeouts.lost`, or the supervisor's lock is free.

## Failure domains

A broker's card names its domain, and the placer treats a domain as it treats a machine. If only one domain is left, two of its machines have to
do. A switch with over two thirds of the nodes is no domain by default, since each other node would then hold more than two far copies.

## A machine with no broker

A drained machine's supervisor repeats its question about the run's end six times in `timeouts.lost`, which the coordinator takes as a sign of
life. Every machine leaves that question with the seeds once its ranks have finished, so the answer waits in its socket even if it is frozen.

## Results

Each is one run on simulated nodes of a heavily loaded machine, with `timeouts.lost` at its default of 60 s.

| Lost | Now |
| --- | --- |
| A node with ranks of every component, one of which has no checkpoints | Status 75 after 67 s |
| Both holders of a shard | The job goes on, after a stall of 14 s |
| Two nodes, with one spare | The job goes on, after a stall of 6 s |
| The first node, whose locks are freed | Requeued after 4 s. The other nodes are free after 25 s |
| The first node, frozen with its locks | Requeued after 64 s, and free after 94 s |
| One machine under `--share`, or both holders, with no spare | Every command has ended after 62 s, or 63 s |

The early requeue saves node hours, but little time: the run's stall fell only from 438 to 394 s. Slurm keeps the job in `COMPLETING` while it waits
for the dead node. Submitting a new job instead was not tried, since a node does not know the options with which this one was submitted.
