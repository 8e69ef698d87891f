# Finished is a record

## The problem

0.7.0 could give 0 for a job whose work was not done. Testers showed three ways, and each came from a guess.

| What passed for success | The guess |
| --- | --- |
| Slurm failed to launch a task that nobody waited for ([record](bugs/record4-srun-outlives-a-failed-launch.md)) | A command that is only a Python program speaks for all its ranks |
| A restart killed a detached rank in its last work ([record](bugs/cuts52-02-a-crash-elsewhere-ends-a-leavers-last-work.md)) | A detached rank that dies of `StepReleased` had nothing left to do |
| Such a rank printed `StepReleased`, and then failed in another way ([record](bugs/cuts52-01-a-killed-rank-passed-for-finished.md)) | The error's name in its output is the cause of its death |

Each repair of these guesses had failed right jobs instead ([record](bugs/cuts53-01-an-old-crash-fails-a-later-detach.md)). While rewriting the tests I found a fourth way:
behind a pipe, a rank that was killed or failed after its last step and its close also gave 0.

## The rule

**A job gives 0 only if every rank joined, and itself exited with 0.** The run file says what else is success, with `ok_statuses` and `optional`.
Nothing reads a command's words for that any more, so `config/command_status.py` is gone.

| Fact | Recorded by | Where |
| --- | --- | --- |
| A rank's own status | Its process, at `exit` or `os._exit` | `DIR/exits` |
| Its last life ended well, perhaps in an earlier job | The coordinator | `Ranks.exited`, `exited_earlier` |
| Its life closed after a detach | The coordinator | `Ranks.left` |

**A rank that has left is spared.** The supervisor names the tasks that it would end, and says which still run or have ended well. The coordinator answers which
are spared, in the turn that voids the others' closes. A rewind keeps such a life unless it undoes the detach. `leaving.m` has that rule, and holds in all its seven
settings (2.0 million states in the largest). Sparing every closed rank is caught after 114 states.

## Options

Only the first of these was built, as a trial. The others have reasons and no numbers.

| Option | Verdict |
| --- | --- |
| The supervisor looks up who has left, and keeps a file for each finished rank | A detach can become final between the look and the kill. A spare machine would lack the files |
| Never start a finished, detached rank again | A reader may detach, compute on, and only end its job. Its later jobs would be skipped in silence. So a rank that took its job's last checkpoint has not left, unless it has `detach_on_close` |
| Still forgive a finished rank that dies of `StepReleased` | It is the guess that gave two of the false successes. The failure now names `link.detached` |
| Have `link.times()` give nothing to a detached rank | Old programs would then write their summary from an empty state, and give 0 |
| Believe a rank that closed and left no status | That is how a kill in its last work looks. Python's `os._exit` now notes its status, which leaves C's `_exit` and `exec`. Unless the rank is the whole command, they count as 137, which can be listed |
| Hold a pool's workers to that too | A pool kills them once they have returned. Only a failing status counts against them, and against other daemons of `multiprocessing` |
| Wait for every rank that has not joined, in case a script left it in the background | Its partners would stall after each hidden crash. It is awaited only while a process of that start lives |
| Drop an optional reader without a detach | Its producers would fail with `PeerLost`. It is detached only if it has reads or a checkpoint left in the job |
| Allow an optional producer beside a reader that is needed | The reader could take its close for the end, and give 0 with half its reads. The run file is refused |

`false_ends.py` and `unlaunched.py` stay. The first restarts readers that a false close has misled, and the second waits for components that the job did not start.
Neither decides what a launched rank's exit means.

## A guest archiver that is dropped

A job waits for a guest's last reads until it has made none for `lost`. A frozen archiver was then dropped with a warning, and both the job and `gridlink archive` gave 0.

The job's 0 is no fault. It speaks for the ranks that the job launched, and a guest's death is promised to fail nobody. Otherwise anyone's look at a run, ended by a
logout, would stop a chain. The archiver's own 0 was the fault, since that command is the guest's whole job. It now exits with 1 if the run's last status shows that its next read was saved.

## What a tester found

A tester who had not written this ran it locally, under `--share` and under Slurm. Each of the first six rows has a test that failed first.

| What happened | Cause | Repair |
| --- | --- | --- |
| 0, with a rank that computes on skipped in every later job | With neither `run.end` nor `--for`, its close passed for leaving, and a crash let the checkpoints pass it | `Ranks.open_ended` records that the job had no known end. Later jobs start such a rank |
| 0, though a `multiprocessing.Process` was killed after its close | Every worker was excused for the sake of pools | Only daemons are, which their parent kills by design |
| 0, though a rank behind a pipe was killed after its close | Without `GRIDLINK_START` it wrote no note beforehand. A container may drop that variable | Every rank writes one |
| 0 from a dropped guest archiver on the fourth machine of `--share` | That machine keeps no last status | The stop records each output's first unsaved put, and every machine keeps that |
| 1 for a plain command whose rank left by `exec` or `_exit(0)` | No status was noted, though the command's own was the rank's | The note names the process that bears the rank's status |
| An optional producer failed in a chain. Its inputs were detached for good, and the job then failed for "no progress" | It was given up, though the job's cut needs its checkpoint | The job fails with the crash as its cause, and nothing is detached |
| By reading: an optional reader was detached for good if `srun` could not reach its node | The two tests were in the wrong order | The job is left to the next, as for any component |

For `exec`, trusting any rank whose parent is the task's process would be wrong: bash replaces itself with `sh script`, and the script may hide a kill. So the
rank looks at its parent's arguments, and names it only if it is `/bin/sh -c` with one program. Any doubt leaves the stricter rule in force.

The wrapper of `os._exit` stays. Forked workers always leave that way, and without it their end could not be told from a kill. A program that took the
function before its join passes it by, which can only fail a job, and not in a plain command.

## A rank that cannot write its note

Such a rank was judged by its command's status alone, so behind a pipe the job gave 0 though it failed after its close. A note was also
deleted when a later write to it failed, which hid a kill in the same way.

Now a supervised rank tries a write before it joins, and is refused if that fails. It first waits up to 120 s for a full or failing disk.
The note is then written over in place and never deleted, so a disk that fills later has room for the status. A rank is excused if it is
the whole command, if it is optional, or if 137, which stands for no status, is in `ok_statuses`.

| Option, none of which was built | Why not |
| --- | --- |
| The supervisor fails each rank that joined and left no note | It fails a job at its end for a cause that was known at its start |
| Refuse only after the join | The brokers forgive a reader that leaves with no read due, so the pipe could hide the refusal too |
| Excuse `mpirun`, `srun` and container runtimes, which pass a status on | That is a guess from a command's words. A script inside them may hide the status |

## What stays

- With 137 in `ok_statuses`, a rank that cannot write its note is judged by its command's status and by its brokers.
- If a job of shares fails or is stopped from outside, a guest archiver on a machine that keeps no last status cannot tell that it had reads left. That job does not give 0.
  The stop's note cannot tell it in time: a broker writes that as it exits, and a live archiver may hear of the stop before.
- A daemon of `multiprocessing` that is killed after its close is not noticed. If it is a pool's worker with a task in hand, the pool waits for ever, so no job gives 0.
  A pool sends SIGTERM and the kernel SIGKILL, but noting which came needs a signal handler in the user's process, and `Process.kill` is a right use too.
- While a step that lacks a task still runs, its partners wait for `stalled`. The rule speaks only of tasks that have ended.
- A rank that restarts after checkpoints have passed it lacks the reads that it made after its own last checkpoint. It sees `link.detached`, and `next_time` says where it stopped.
