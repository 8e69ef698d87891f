# A launched rank is running, finished or missing

[A later rule](finished-is-a-record.md) replaces what this says of ranks that never joined, and of a command's words.

## The problem

Each launcher inferred a rank's fate from its task's status, and whatever it had not foreseen counted as running, or
gave 1. Independent testers (models) showed the status 0 with steps missing (`jobs/14`, `26`, `psmile/04`), steps dropped
by a close that was part of a crash (`jobs/13`, `psmile/20`), and jobs that never ended (`jobs/02`, `03`, `09`).

## The rule

| A rank is | When | Decided in |
| --- | --- | --- |
| Finished | Its task gave 0, and its present life closed, left on `EndOfStream`, never joined, or came to the end of the streams that it used. Under Slurm, none of its task's nodes is going down | `cluster/outcomes.py`, `launch/slurm/losses.py` |
| Missing | Its task gave 0 though it died of an exception, aborted before its last read or with outputs, or stopped short without a close. Or it is waited for, and has had no process for 0.6 of `lost`. Or its machine has no supervisor | The same, and `RankRegistry.missing` |
| Running | Otherwise | |

A missing rank goes through the restart policy as any crash does. Lost brokers and old locks give 75, and three jobs
without progress give 1.

## A rank's own status

A rank appends its exit status to a note in `DIR/exits`. If its command gives 0, these are crashes:

| The note says | A crash if |
| --- | --- |
| It died of an exception before an orderly close, or closed during one and then failed | Always |
| It exited with another status than 0 | It had steps or its last checkpoint left. Not with `\|\| true` |
| No status, though it closed during an exception, or never closed | It never closed and is behind a pipe, or it had steps or its last checkpoint left |
| Nothing, since it never joined | [All its streams have steps left](bugs/tools30-01-a-hidden-crash-before-the-join.md) or a checkpoint is due, and it is behind a pipe or is a model with checkpoints |

"Every failing status is a crash" would be simpler, but scripts turn statuses that mean success into 0. A missing note
says nothing, so a rank that cannot write there is judged by its brokers alone. A kill after an orderly close is not
noticed: `close()` and then `_exit(0)` leaves the same trace, and is common.

## Options

None of the rejected ones was built, so they have reasons and no numbers.

**How to know of a hidden crash.** `pipefail` is not in every `/bin/sh`, and misses `model; echo done`. Requiring a close
of every rank would break programs that simply end. Going by aborts alone misses SIGKILL. So an unclosed rank has crashed
if it aborted, or if every one of its streams has steps left before the job's end. The rest takes
[the rank's own word](#a-ranks-own-status).

**Who asks.** A status for each supervisor would send 10,000 ranks to each of 1,000 machines. `JudgeExits` shares one
survey among all who ask, and answers with the missing ranks alone.

**When a close detaches.** The first plan was "only at the exit with 0". But one rank of an `mpirun` may close long
before its siblings, whose producers it would then hold for ever, and a reader may work on for hours after its close.
So a process that lives on for half of `lost` has meant it too, unless it closed during an exception, its machine is
going down, or a rank of its component is dead. The case of
`jobs/13` thus rests on no clock. The pending detach is kept in the coordinator's own record, so brokers see an ordinary
closed consumer.

**When to restart a dead rank whose launcher hangs.** At `lost`, its partners have failed already, and one without
checkpoints ends the run. Hence 0.6 of it, and only for a task that can restart.

## What stays

- A Slurm job that loses all nodes but its first ends some time after `lost` (`K32`). One traced run, with `lost` at
  20 s, took 35 s: 4 s until the silences began to count, 3 s to tell the coordinator and end the ranks, 4 s for `down`,
  and 4 s for an `srun` that waits for dead nodes. Each is a bounded wait.
- If both holders' nodes are silent and keep their locks, the job ends with 75 after `lost` (`K33`). Silence does not
  prove that their disks are free.
- Restarts have no back-off.
