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
`launch/slurm/losses.py` made every decision from it, until [the policy took that over](slurm-under-the-policy.md). Under `--share`, a supervisor acts on it only once a rank has crashed. It then stops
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

Slurm runs the batch script on the first node, and cannot move it. These are plain `--no-kill` jobs without Gridlink, on Slurm 22.05 with its
default `SlurmdTimeout` of 300 s, whose first node died at 0 s.

| Tried | What Slurm did |
| --- | --- |
| Nothing | Took the node out at 395 s. The job was still running at 1,000 s, with no script |
| Shrink the job to its other nodes | Refused: the batch host cannot be removed |
| Requeue | Freed the other nodes at 21 s, kept the job in `COMPLETING`, and started it at 395 s |
| Cancel, with a successor that waits by `afternotok` | Started the successor at 495 s |
| Submit an unrelated job | Started it at 1 s |

A wrong guess: a standby supervisor was first rejected because Slurm would end the job with its first node. It does not. So a standby could
carry the run on, but not the job: the rest of the script would never run, no next job would be submitted, and the job would have no exit
status. It would still have to requeue at its end. It would save one wait, for one node's failures in N, and was not built.

A new job would start soonest, but has another id. Jobs that depend on this one would never start, and a workflow manager would submit a second
copy. Nor does a node know the options with which this one was submitted.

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

The early requeue saves node hours, but little time: the run's stall fell only from 438 to 394 s. When an operator set the node down as soon as
the others were free, the stall was 39 s.

## What a second round of faults found

The machine's load was 50 to 900 on 32 cores. The aim for a job that cannot go on is an end within 75 s.

| Fault | Before | Cause | Now |
| --- | --- | --- | --- |
| `--share`: both holders, one of them a voter | Ended after 98 to 102 s, in four runs of five | Replacing the voter after 30 s changes the coordinator, which counted the silence from 0 | The records note each silence every 2 s. 65 and 67 s |
| `--share`: a second voter, while a spare takes over from the first | The spare exited with 1, the others with 75 | It had yet to see a coordinator, and so waited as in a new job | 75 |
| `--share`: a machine is cut off for 30 s as the run finishes | 75 there, 0 elsewhere | The seeds left after 5 s, and nobody else knew | The steps are saved, and the brokers then stay until it is back or counts as lost. 0 everywhere |
| All brokers die after a component has finished | `DataLost` | Only a supervisor that saw a crash restarted finished ranks, and only its own | Any that hears of it restarts them on all machines, if every component can restart |
| Slurm: seven nodes of nine | A stall of 32 s | The supervisor asked for losses by any broker, mostly dead ones, and so moved ranks to dead nodes | It asks by the first node's. 18 s |
| Slurm: all but the first node | Ended after 79 to 122 s | The same. `scancel` was suspected, but took no time | 85 and 86 s, **still a miss**. The rest was not traced |

A machine that stays cut off for longer than `lost` still exits with 75, since nobody is left to ask. The cost of the wait is that a finished job
keeps its machines for up to `lost`, if one has just gone silent.

These passed unchanged: a spare lost a second into its takeover (a stall of 12 s), both holders 1.3 s apart under `recover = "together"` (12 s),
two voters 8 or 20 s apart (7 and 8 s), and two voters 0 or 3 s apart (status 75 after 70 and 71 s).

After the first node was lost with its far holder, the job requeued in 5 s, but Slurm kept a sound third node in `COMPLETING`.
Only a `slurmstepd` was left there, and nothing of Gridlink's. The job had not started again 150 s after both were set down, so its resuming is untried.
