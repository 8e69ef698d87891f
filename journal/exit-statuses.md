# What each exit status rests on

In 0.4.0, success was what remained when nothing had raised. This audit goes through every way in which `run`, `down`,
`broker`, `drain`, `rewind` and `recover` can exit with 0. The rule: success needs the coordinator's record or the disks
themselves. A timeout, an old file or a launcher's status is never enough.
[A later rule](running-finished-or-missing.md) is stricter about a task's status 0.

## `down`

| Case | In 0.4.0 | Now |
| --- | --- | --- |
| The coordinator answers | 0, even if it saw no copy of a shard that an earlier job had saved | 0 only if two brokers reported each shard in this stop, and each running seed has voted |
| It is slow to answer | Gave up after 60 s, killed after 120 s, 0 | Waits while a coordinator can commit, and then while the data folders grow |
| No coordinator, one folder | 0 | `saved_copies` reads the store and the logs. 0 if each shard is synced or closed, and on two disks |
| No coordinator, a folder on each machine | 0, in other words | 1, unless the note of this machine's last stop says "saved" and every seed's port refuses |
| Brokers still run on other nodes of a Slurm job | 0 | 1 |
| `status.json` cannot be written | 1, with all brokers running | It goes on |

Decisions:

- **A second `down`.** Noting the first outcome in a file was the plan. For a shared folder, reading the disks is better:
  a full disk cannot spoil it, and it also serves when all brokers were killed. Starting the brokers to get a real stop
  was rejected, since `down` in a copy of a folder would then start a run.
- **A shard that is already lost** [fails the stop](bugs/tools6-02-down-succeeds-after-a-loss.md), since no rank may have been told.
- **A stop that fails after a crash** is logged, and the crash stays the error that is printed last.
- **What remains unknowable.** Where machines share no folder, one that sat a job out cannot see that this job was
  killed. If no seed listens, its `down` still gives 0 for the job before.

## `run`

| Status | Evidence |
| --- | --- |
| 0 | Each task gave 0; under Slurm, `squeue` then showed its nodes; the coordinator heard so before any stop, or its ranks had closed by then; no reader that a close misled was left behind; and `down` succeeded |
| 75 | The time limit is near, and `down` succeeded. Or a running job lacks a node that no spare replaces |
| 128 + n | A signal, and `down` succeeded. During the start, `down` is tried, and its failure is not reported |
| 1 | Anything else |

A task that exits with 0 and never closes counts as finished, since nothing closes a link at exit. A reader that stops
early of its own accord has finished too. Components without a command are not waited for, and their steps are kept.

## `broker`

| Case | Status |
| --- | --- |
| With `--share`, the broker was told that the run stopped because all ranks had finished | 0 |
| With `--share`, the broker has left the run, as after a drain, and the coordinator has heard that the ranks here finished | 0 |
| With `--share`, any other stop, or the seeds are gone without a word | 1. It was 0 |
| With `--share`, the broker had to be killed | 1. It was 0, or 128 + n |
| Without `--share`: the run was stopped, or this broker was drained | 0. It says only that the broker ended when told to. `down` answers for the copies |
| Without `--share`: SIGTERM | 0, once all that it held is written. On a failing disk it does not exit |
| A spare that was never needed | 0 if the coordinator has told it that the run finished |

The run is called finished when no rank runs, and every machine with a share has reported its exits. A machine that is
lost before that stops the run as failed.

## `drain`, `rewind` and `recover`

| Command | Evidence | Change |
| --- | --- | --- |
| `drain` | The committed placements name the broker neither as a holder nor as a complete copy | None |
| `drain --lost` | Its record is committed as given up | None |
| `rewind`, with no brokers | The swap of the run's record, guarded by the last ballot | None |
| `rewind`, through brokers | The coordinator answered `Okay` also to a request of an earlier history, and the command printed whichever cut was last | It reads the record back, and fails unless exactly its cut was added |
| `recover` | The seed has removed the order, has left no refusal, and a coordinator answers | None |

A timeout in any of these gives 1.
