# One policy for supervision

**Problem.** Puts and gets held under 2,705 new faults. Supervision did not. Each of these took one ordinary fault in 0.7.0:

| Fault | What happened |
| --- | --- |
| A model hangs | Its partners raised `PeerStalled`, which named it. They were restarted five times, and the job gave 1 |
| A link is down for 8 s, and there is a spare | All work since the checkpoint was thrown away |
| A node is sick, or has 20 s of file errors | Two crashes on one node passed for the model's bug. The chain ended beside an idle spare |
| Slurm's controller is away for 20 s | The chain ended |

Each launcher had its own rules, in a class that slept, asked and decided by turns. No simulator could drive it, so its
rules had met only the faults that somebody had scripted with real processes.

**Decision.** The coordinator decides, and launchers only make their processes match its record.

| File | Job |
| --- | --- |
| `wire/job.py` | The record, a launcher's report, and its orders |
| `cluster/policy/` | `table.RULES`, in order. Facts and the record go in; the next record and a list of acts come out. No I/O |
| `cluster/supervision.py` | Gathers the facts, and commits the record before it answers |
| `cluster/hangs.py` | Which ranks hang |
| `launch/supervision/loop.py` | Report, end what is not wanted, start what is. The simulator runs this same file |

## Who decides

| Option | Why not |
| --- | --- |
| Mend each launcher's rules | Three copies of each fix, and still outside the simulator |
| Move only the verdict on exits to the coordinator | 0.7.0 did that. Every launcher kept its rules |
| Elect a supervisor among the launchers | It needs a second election and records of its own, and polls for facts that are stale when it acts |
| **The coordinator** | It has the ranks' lives, the waits and the silences already, and commits a restart together with the lives that it ends |

A sketch of the rules was first played against a toy job, with scripted cases and random faults. The toy checked the decisions,
but not how the facts are gathered. Every change below came from that gathering.

## Where the build differs from the sketch

| The sketch | Built, and why |
| --- | --- |
| Seven states for each rank | Four for each task: `pending`, `started`, `finished`, `dropped`. Joined, closed and left are facts that the rank registry has. A copy in the job's record would have cost a write at each join, and could disagree |
| A turn at every tick | A turn at each report. A verdict needs a survey that began after the exit was seen, and only a report can say when that was. A launcher with no news reports once a second, which writes nothing |
| A restart is one step | It is two turns. The first ends the lives, so that their closes are void. The second has a survey from after that, finds the readers that a close has misled, and starts. No exit counts as a finish between the two, since that would make a misled reader's detach final |
| A peer's error gives 75 beyond `--restarts` | Only on several machines, and only for a wait that no crash explains. `EndOfStream` or a named crash would meet the next job too |
| A hang is a rank's idle time | It counts from the first survey that finds the rank at the same step, and by a clock that stops while the records take no writes. That one rule covers a debugger and a stalled store. The price is that a hang is found a second or two later: at 10 to 11 s with a limit of 8 s |
| Partners get `PeerStalled` as the hang is found | They get none while a launcher is heard from. Otherwise they restart too, and lose their own work since the checkpoint |

A deposed coordinator can still answer, since an empty batch proves nothing. Its orders would end the present start and begin an
earlier one. So orders carry the record's version, and a launcher ignores older ones. A record that is older than what the launcher has seen
begins the job anew, and that write fails if the coordinator is deposed.

## Hangs that are left to the user

A rank that holds up only puts is waited for, unless its component has its own `stalled`. The simulator's first 130 seeds had two such hangs in
a *model*, whose partners had read ahead by a lag. Restarting every model that holds up a put was rejected: one that reads daily and computes for
an hour at the month's end worked in 0.7.0, and would now be killed twice and blamed.

The first build looked at a component's own limit only while some call waited for it. A reader that hung at its last step then held the job for ever.
A job with such a limit now takes a survey four times within it.

## One record for each share

Under `--share` a job may have a thousand launchers. With one record for all, each of their reports would cost a turn over every task, and each start a write of the whole
record. So each share has its own record, and a turn looks only at that share's tasks. Shares meet in two facts that every broker already follows:

- **A component's count of restarts.** A share that restarts a component raises it, which also ends every life. The other shares hear of it from their own brokers, report at once, and
  `follow_restarts` stops their ranks.
- **The run's fence.** Each share follows a rewind or a power cut by itself.

A share with no news reports ten times in `lost`. With that, the supervisor's own rules had no user left: 520 lines of `supervisor.py`, `restart_policy.py`, and the request `JudgeExits` are gone.

## The rules that need all shares

Three decisions stayed outside the policy at first, since no single share's record holds their facts.

| Decision | Where it was | What that cost |
| --- | --- | --- |
| Which machine a spare replaces | `vacancies.py`, at a spare's `OfferSpare` | A kernel that had given up on a machine counted as its death. So 4 s without a link threw away all work since the checkpoint |
| That a lost machine ends the job | Five places in `per_machine.py` | Every launcher asked for the losses ten times in `lost`, and each answer looked at all brokers |
| That the run is over | `Finish` from every machine, and then polls of progress, losses and status from six | A second record of what the job's record already said |

`quorum_watch.py` added a question from each machine every 5 s. None of this ran in the simulator.

They are now `cluster/policy/shares.py`. `judge` looks at all machines twice a second, or five times while one is absent, and each report only reads its verdict.
A spare runs the shared loop with no tasks, and its orders may name a vacancy. A launcher looks for a coordinator only once a report has gone unanswered.

| Option | Why not |
| --- | --- |
| Run Slurm's rows (`machines.py`) on a made-up report of all shares | They move brokers with their disks and double ranks up, which needs a shared folder. Only the wait is common, and that is one function now |
| Judge at each report | A thousand launchers would each cost a look at a thousand machines |
| The coordinator stops the run itself | A launcher has to keep the last status and wait for guests' last reads, as under `run`. So the orders say "over", and the seeds and first machines obey |
| A launcher's own report shows that its machine lives | It reports through its own broker, which is what keeps a refused machine from starting ranks. Ranks' calls are used, as under Slurm |

**A sick or slow machine.** The first design drained its broker, and gave the spare its name, as after a loss. But every bug of a model is tried on a spare once.
Two such moves could leave both copies of a shard on spares' disks, and the next job, with the same commands as before, would lack them.
So the spare takes only the ranks and starts no broker. It inherits the count of failures, or one bug would use up every spare.

**A new coordinator** does not know how long the models have worked, and the cut-off machine may be the old one's. So that time is stored, in steps of a tenth
of `lost` up to the longest wait. That is at most six writes after a checkpoint, and none without a spare.

**A wrong guess.** Shares with different counts, such as 0/2 beside 2/4, seemed to have worked, and were given ten lines. The test showed that a new run had always refused them.

**The price.** A machine that really is dead, and silent, now waits at least 6 s for its spare, and not 4 s.

`tests/simulator/sharing.py` gives each machine and each spare the real loop. 297 seeds with one fault and a spare held, and 150 with 10 to 30 faults and none.
Three of 252 further seeds of the second kind gave 75. Each kept a broker away for longer than its `lost` of 6 s, so that is as promised, but the referee does not yet allow for it.
Six seeds first broke the referee's rule on checkpoints. It had joined an ended life's checkpoint with a new life's, which one launcher for all ranks never shows.

## Stragglers

One slow rank made every step 20 times slower, while `status` said that nobody was held up. Each rank is now compared with its own past, in windows of a sixth of `lost`.

| Choice | Why |
| --- | --- |
| Only its own computing counts | Time inside Gridlink also grows with another machine's slow disk. And ranks that move leave their shard behind, so a move would not mend a slow link |
| Three windows in a row, and the worst is not counted | The step that writes restart files is long, and comes just when a move looks free |
| The step itself must have slowed | A rank that only waits less than before costs nothing |
| No move if the component has slowed on several machines, unless a speed test names one | Ranks wait for each other in MPI, and that passes for computing |

On six simulated Slurm nodes with the default timeouts, one node's ranks went from 29 steps a second to 1.9. Status named them within 40 s, and they moved after about 85 s,
with a stall of 2.7 s. In 0.7.0 they stayed.

## Checked

`tests/simulator/launching.py` runs the real loop against the real coordinator, with late reports, and with the usual faults besides hangs, hidden
crashes, rewinds and power cuts. It asserts three things. `test_supervision.py` removes a rule for each, and sees it break.

- A job gives 0 only if every rank has finished.
- No fault within the promises ends a job.
- No component restarts unless it had a fault, was misled by a close, or the whole run goes back.

Seed 158 first broke the third: a rank was restarted after its machine had been cut off for 0.6 of `lost`. That is the documented rule for a rank that
others wait for, so the check now counts half of `lost` without a network as a fault of that rank's component.

The simulator's older worlds still restart ranks by themselves. Their faults choose the moment and the values of each new life, which a policy would not.

## A share's pause

A share reports one machine, so the rule for a user's workstation applied to it, and a crash that repeated ended the job at once. It now gets the pause too.
With three real shares, with and without `together`, a rank that crashed twice alike went on at its third try, and one that always crashed gave 1 on every machine after three.

## What is left of 0.7.0's hangs and needless failures

| Entry | State |
| --- | --- |
| Ranks that had detached | A rank that has left is spared by restarts. Two cases stay open: reads after its last checkpoint under `mpirun`, and siblings that were started by hand after an edit |
| A task that Slurm fails to launch | [Mended where Gridlink calls `srun`](bugs/record4-srun-outlives-a-failed-launch.md) |
| The unexplained wait under `together` | Not seen in six Slurm jobs of 20 faults each, three of them with a second crash amid each recovery. The worst stall was 12 s. No cause was found, so it stays listed |
| A slow shutdown of the first node | Open. It looks like `scancel --signal` |
| A damaged stamp | [Mended](restored-disks.md#a-damaged-stamp) |
| Copies, renames and the leftover voter | Renames go on unasked, and a restore needs `gridlink adopt`. The refusals of a live run's copy stay |
| A producer is awaited after an edit | Open. [Joining for it was built and undone](bugs/experiments-21-steps-wait-for-their-producer.md): a sound fix changes the protocol |
| A false `Deadlock` | Open for timeouts of 10 s or more. To leave every get with a timeout out of cycles would make [true deadlocks wait](bugs/guards21-01-false-deadlock-of-polls.md) for `stalled` |
| A broker's long turn | Open [in part](bugs/k35-long-turns.md) |
| A slow third disk | [Kept](bugs/reads31-01-a-slow-third-disk-slows-every-put.md), since doing without it could lose data |
| An OASIS model's replay | Open. It would be [a new feature](bugs/clients20-10-oasis-replay.md) |

## The stalls

All on one host of 32 cores that had other work, with a load of 50 to 170. Each is one run.

| Nine ranks under Slurm, a step every 0.03 to 0.04 s | Stall, s | Ranks born again after, s |
| --- | --- | --- |
| A model crashes | 2.0 | 0.9 |
| A broker crashes; freezes | 0.5; 1.5 | |
| A silent node, with a spare | 9.8 | 9.0 |
| A node that Slurm has given up, with a spare; with none | 3.0; 4.0 | 2.2; 2.4 |
| A sick node | 4.3 | 2.8 |
| Both holders given up; only silent, under `together` | 8.3; 14.2 | 7.5; 13.3 |
| The controller is away for 20 s | 1.1 | |

| `benchmarks.stalls --in-job --fraction 0.1`, at 82395c36 | Stall, s | All ranks launched after, s |
| --- | --- | --- |
| A usual step; the longest with no failure | 0.13; 1.03 | |
| A broker crashes; the coordinator's does; one freezes | 2.02; 0.71; 0.56 | |
| Both holders crash | 2.87 | |
| A reader crashes; a model does; behind a script that gives 0 | 0.87; 5.39; 6.90 | |
| A model hangs, with `stalled` at 15 s | 22.80 | |
| A node is silent; killed; given up; sick | 16.64; 15.04; 8.40; 11.11 | 13.22; 10.30; 5.38; 9.81 |

The aim was 3 s from a node's known death to its ranks' launch. Slurm meets it, at 2.2 s. Under `--share` the figure above is 5.4 s, which misses it. That counts from the loss, and so includes
1.7 s until the coordinator misses the broker and accepts `drain --lost`, and each rank's start of Python. In a run of 29 ranks, the spare's logs showed 1.6 s from the accepted command to its ranks' launch.
About 0.9 s of that was its broker's start.

A rank that calls `_exit(0)` in mid-run stalled 78 ranks for 77 s. It has joined and given 0, so it has finished, and only its siblings' `PeerLost` brought the restart.

One run of all 960 ranks was ended after nine minutes. The host's load was 700, and a usual step took 3.9 s. So the manual's figures at that size are those of 5f336f50, and the new rows have none.

## An end that did not come

[A job on 490 machines](a-thousand-machines.md) had these rules, a spare in place and an election after its last step, and had not ended 165 s after that step. It has not been reproduced.
With a spare in place and the coordinator frozen or killed amid the end, 120 simulated jobs ended within 8 s of that fault, half of them with another machine cut off too. Six real ones on five machines ended within 7 s.

The seeds' logs show late puts until 20 s before the election, and brokers that fell silent, so some share may still have been at work. They cannot show which. One guess is untested:
a launcher with no news gives its report 1 s, so a coordinator that stays slower than that could never tell it that the run is over.

## A long `lost` must not hold a spare back

When `--share` came under the policy, it took Slurm's shortest wait, a tenth of `lost`. With `lost = "1h"`, a spare then waited six minutes for a destroyed machine whose restart cost seconds.
Two older fault tests forbid that. One had been loosened to fit, and the other failed in the whole suite. Both now stand as they were, and under `--share` the shortest wait is at most 6 s.
That alone did not mend the second test, since the surveys which must come first were also timed by `lost`.
Nothing changes at the default of 60 s, or under Slurm, whose own word ends the wait for a dead node.
