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
| Believe a rank that closed and left no status | That is how a kill in its last work looks. Python's `os._exit` now notes its status, which leaves C's `_exit`. It counts as 137, which can be listed |
| Hold the workers of `multiprocessing` to that too | A pool kills them once they have returned. Only a failing status counts against them |
| Wait for every rank that has not joined, in case a script left it in the background | Its partners would stall after each hidden crash. It is awaited only while a process of that start lives |
| Drop an optional reader without a detach | Its producers would fail with `PeerLost`. It is detached only if it has reads or a checkpoint left in the job |
| Allow an optional producer beside a reader that is needed | The reader could take its close for the end, and give 0 with half its reads. The run file is refused |

`false_ends.py` and `unlaunched.py` stay. The first restarts readers that a false close has misled, and the second waits for components that the job did not start.
Neither decides what a launched rank's exit means.

## A guest archiver that is dropped

A job waits for a guest's last reads until it has made none for `lost`. A frozen archiver was then dropped with a warning, and both the job and `gridlink archive` gave 0.

The job's 0 is no fault. It speaks for the ranks that the job launched, and a guest's death is promised to fail nobody. Otherwise anyone's look at a run, ended by a
logout, would stop a chain. The archiver's own 0 was the fault, since that command is the guest's whole job. It now exits with 1 if the run's last status shows that its next read was saved.

## What stays

- A rank that cannot write to the run's folder leaves no note, and is judged by its command's status and by its brokers.
- A guest archiver on a machine where the stop left no status cannot tell that it was dropped. Under `--share`, only the seeds and the first three machines keep one.
- While a step that lacks a task still runs, its partners wait for `stalled`. The rule speaks only of tasks that have ended.
- A rank that restarts after checkpoints have passed it lacks the reads that it made after its own last checkpoint. It sees `link.detached`, and `next_time` says where it stopped.
