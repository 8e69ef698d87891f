# Slurm under the policy

**Problem.** Slurm's launcher decided by itself, in three threads that no simulator could drive. Each of these took one ordinary fault in 0.7.0:

| Fault | What happened | Cause |
| --- | --- | --- |
| A link is down for 8 s | All work since the checkpoint was thrown away | A spare was called after 4 to 6 s, whatever a restart would cost |
| The controller is away for 25 s as a job starts | Status 1, and so no next job | The first failed `squeue` raised. A failed `srun` counted as the model's crash |
| A node is lost while the file system stalls for 75 s | Status 75 beside an idle spare, in 5 runs of 8 | One thread judged by the clock before another had fetched the vacancy |
| A crash after a lost node | 12 s, where 2 s is usual | The dead step was still listed under the component's name, and was waited for |

**Decision.** [The coordinator's policy](one-policy.md) has the rows on machines too. `launch/slurm/losses.py` is deleted.

| File | Job |
| --- | --- |
| `cluster/missing_machines.py` | Gathers silences, costs and last copies, by the policy's clock |
| `cluster/policy/machines.py` | Waits, moves ranks and brokers, or gives 75 |
| `cluster/pace.py` | How long the next cut would take |
| `launch/slurm/watches.py` | Reports what Slurm and the folder say. It decides nothing |
| `launch/slurm/brokers.py` | Starts the brokers' steps, and the heirs that the orders name |
| `launch/slurmctld.py` | Runs Slurm's commands, and outwaits a controller that is away |

The witness stays, since it must act when the launcher and the coordinator are both gone. So do the heirs' folders.

## Stalls

These are seconds, with nine ranks on simulated nodes, at a load of 25 to 50 on 32 cores. The two versions ran alternately where both have figures.
Steps took 7 to 25 ms, with a checkpoint every 20, so the wait for a silent node was always the shortest.

| Fault | 0.7.0 | Now | Until the ranks are launched, now |
| --- | --- | --- | --- |
| A node dies, and Slurm is told | 5.5, 4.8, 5.7 | 2.7, 2.2, 2.2 | 1.6 to 1.8 |
| A node dies in silence | 7.2, 8.4, 7.2 | 8.6, 8.8, 9.0 | 7.9 to 8.4 |
| A node freezes, and keeps its locks | 7.2 | 8.8, 9.1, 8.7 | 8.1 to 8.7 |
| Both holders die, under `together` | 9.8 | 11.8, 13.1 | 11.2 to 12.6 |
| No spare, so ranks double up | | 8.9 | 8.2 |
| A broker freezes for 20 s | | 1.6, with no restart | |
| A node is sick | | 33 | |
| A node dies while the controller is away for 30 s | | 38 | |
| A link is down for 8 s, 40 s after a checkpoint, with steps of 0.26 s | | 9.9, with no restart | |

A silent node costs about 1.5 s more than it did. 0.7.0 acted as soon as a partner's connection timed out. The policy always waits a tenth of `lost`, and takes
its turn only at a report, once a second.

## Whether a machine's ranks go on

| Evidence | Result |
| --- | --- |
| None: go by the broker | A frozen broker costs its ranks a restart. A test removes the rule, and sees that |
| The ranks' connections are open | Built first. A dead machine's stay open for 5 s, so a wait of 2 s took 8.4 s in the simulator. A node whose broker was killed, and whose ranks were idle, was never replaced: one of 49 tests on Slurm hung |
| **A rank has made a put or a get since the last survey** | Built. It cannot be stale |

The price is that ranks whose steps are longer than the wait show nothing. The wait is at least the work since the checkpoint, up to 0.6 of `lost`.
So this bites just after a checkpoint, when a restart is cheap, or with steps of over 36 s.

An exit on a machine that has no broker is never believed. No broker is there to say that the machine had SIGTERM, which a model may answer with 0.
Such a component repeats its steps since the checkpoint, on the spare.

## What the first build got wrong

- **A rewind held up the reports.** Slurm gave up one holder before the other had been missed. The launcher then asked their shard about its cuts for 80 s,
  while only a report could have had them replaced. A rewind now waits until a dead machine's broker has been missed, for up to 5 s. That alone was too short in one seed.
  So an attempt also gives a shard only 4 s, and twice as long each time.
- **A second missing node cost 10 s more.** The first node's loss stopped every task, and the launcher gave the tasks on the second node their time to end.
  Both holders then cost 20.6 s. The record now says which starts are doomed.
- **One survey passed for proof of idleness.** With a short wait, a machine was given up before a second survey could show its ranks' calls. One seed of four found that.
- **The wrong node was left.** A launch that fails has no rank to blame. The policy now takes the node from srun's words.

## A controller that is away

A table of Slurm's own words tells silence from refusal. Only silence is outwaited, for `timeouts.stalled`. During the run a thread asks, so that no wait holds up the reports.
After any exit every node is in doubt until `squeue` has answered, since srun gives 0 for a step whose nodes have all failed.

For some seconds after its restart, Slurm 22.05 refuses steps with "Memory required by task is not available", even with `--mem=0`. Its `step_mgr.c` gives
that error for any named node that it does not count as up.

| Way to know when it is over | Result |
| --- | --- |
| `squeue` answers | Five restarts were used up at once |
| `sinfo` shows no node as unknown or silent | A wrong guess. It shows the job's nodes as `mixed` all the while |
| **A trial step starts** | Built. It runs only after a failed launch |

So a command whose own `srun --mem` asks for too much now ends its job with 75, not 1. The message still has srun's words.

Steps keep their component's name, which users see in `sacct`. Their ids are noted when they get their last signal, and no longer count.
A name for each start would have needed no such list, but would have changed what users' scripts look for.

## The time limit

A job stops at a new cut if the next would not fit, at the best pace between two of its cuts. The time to its first cut is not used, since it includes the models' start.
So a job with only one cut still runs until `--stop-before`. The pace is not stored, and a new coordinator learns it again.

## Smaller mismatches

- `join` and `attach` outwait `ESTALE`. A trial failed each of a join's 27 file calls in turn, and every join went through.
- A failed `squeue` no longer passes for the end of another job.
- OASIS's last `flock` is an `fcntl` lock, which reaches other nodes on GPFS.
- A node that misses a network which others reach dials again. If it still cannot, the log names it. `doctor` times 16 streams at once besides one, and checks the neighbour table.

## Checked

`tests/simulator/nodes.py` runs the real loop against the real coordinator, with machines that are lost, cut off or frozen. Besides the scripted cases, 172 random single faults
were played, and none ended a job that had a spare. Seven rules were removed in turn, and each broke a test.
