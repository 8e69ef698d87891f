# The check of 0.8.0's promises

Someone who had written none of the code listed what the brief and [the promises](../docs/promises.md) say, and checked recorded runs against each.
The host had 32 cores, which others shared, at a load of 50 to 700.

## The last check

The check below found one breach. After its fix, the author of that fix ran the same scripts on ba2de931, with new seeds from 2531600.

| Check | Result |
| --- | --- |
| `make promises` | 26 of 26 held |
| Recorded jobs: 43 runs in 202 jobs, 21 in a scheduler's job, and 24 with an ensemble | All held |
| The simulator, `--harsh`, in twelve kinds | 495 of 496 seeds held |

The other seed is `--first 25324034 --harsh --resuming`, and it fails on earlier builds too. One rank of a reader resumes from its own file at t=12, and so skips the four checkpoints that its peer takes.
The producer then waits for a checkpoint that never comes. That is a true deadlock, and the error names it and its remedy, but the referee does not expect it. It is unchanged.

One change of the source came later: [how long a spare waits](one-policy.md#a-long-lost-must-not-hold-a-spare-back) if `timeouts.lost` is over a minute.

## The check before it

It ran on 82395c36, with new seeds. **No put was lost, and no value or exit status was wrong.** One job failed though it need not have, which broke promise 8.

| Check | Runs | Faults | Puts, and of those native | Gets, and of those native | Result |
| --- | --- | --- | --- | --- | --- |
| `make promises`, seed 7255800 | 26, with 162 scripted tests | 130 in its 13 chaos runs | 83,647 and 37,982 in those | 139,930 and 62,611 | All held |
| Recorded jobs | 65, in 224 jobs | 431, with 16 empty and 26 old disks | 131,125 and 66,997 | 99,759 and 21,445 | 64 held |
| The simulator, `--harsh`, in twelve kinds | 502 seeds | 10 to 30 each | | | All held |

Of the 65 recorded runs, 32 were in a scheduler's job, and 14 had synced puts. In 17 the models recovered together, in 16 they had `replay = "rewind"`, and in 32 they restarted alone.
The first two kinds have inexact models. There were 18 ensembles, of which 5 lost a member, and at least 23 runs with a stand-in. Four of the simulator's kinds had the coordinator's walks cut very short.

**The run that failed.** Under `--share`, a machine crashed and came back just as its spare was called, so the spare stood by again. That machine's rank then kept crashing, and the spare
was called to take its ranks without a broker. Each join there was refused with "m3 has taken over this machine's ranks", and the job ended with 1 and that error. The next job finished the run, with every read right.
The spare's first start had left a broker's card in its folder. It now withdraws that card (ba2de931), and a test that plants one failed first.

## The three kinds of check

| Check | What it does | How it is shown to be able to fail |
| --- | --- | --- |
| Chaos runs, in `make promises` | Real ranks record each call while machines, links and disks are struck. `tests/chaos/checker.py` has 21 checks | `test_checker.py` doctors a record for each, and fails if a check has none |
| The simulator | The brokers' and ranks' own code, with a referee | `test_rules.py`, `test_step.py` and others take each rule out, and demand the breach |
| Recorded jobs | A random run file is taken to its end, job after job, under `gridlink run`, `--share` or by hand, with up to ten faults. Each rank judges every cell with plain numpy, and stamps its puts with a hash of its state | 35 kinds of breach were planted in clean records, and 4 in frames. All were caught |

The recorded jobs are a tester's scripts, outside the repository. Neither the chaos runs nor the simulator has an ensemble, so the scripts were given members, and a member
that is lost. They also gained a scheduler's job, old disks, sick machines, and the two triggers that they had left out: a detach under `replay = "rewind"`, and a last put that is read ahead.
Their puts had always had invalid cells, so that none was native. Most now have none, and each call records whether it was native.

Their stand-ins lacked `--stamped`, so `gridlink check` had refused each such run file, and another was drawn. That was noticed, and mended, only during the last check.

## Each promise, and what checks it

| Promise | Chaos runs | Recorded jobs | Also |
| --- | --- | --- | --- |
| 1. An acknowledged put is saved, on two machines | `acknowledged_puts_survive` | A later life finds it. In a job, only a power cut may take it | The referee counts the copies at each acknowledgement |
| 1. Nobody sees a piece before it is saved, and all see the same bytes | `repeated_reads_have_the_same_bits` | The same, and no read before its put | The referee |
| 1. A lost or damaged copy is restored | Old, empty and damaged disks, and two losses in turn | Old and empty disks | `tests/disks` |
| 2. A read holds its own step | `reads_hold_their_own_step` | Means, extremes, lags, merges, `between`, months and members | The referee |
| 2. Missing cells, fractions and conservation | `reads_hold_the_first_saved_values` | Every cell, with junk in the invalid ones. Budgets | |
| 2. Arrays may be reused and frames kept. The bits do not depend on the decomposition | `kept_frames_do_not_change`, `a_redecomposition_changes_no_bit` | Arrays are overwritten after each put | `tests.chaos.combinations` |
| 3. No gap or duplicate, and a repeat is marked | `no_read_is_skipped_or_doubled`, `a_read_that_comes_again_is_marked` | The same, and `next_time` | The referee |
| 3. An interrupted call may be made again | `interrupt_calls` | Up to 5% of calls, for all members too | `tests/interrupts` |
| 3. Replays are compared, and no read mixes two lives | `replays_are_told_apart` | Inexact models. Every read that led to the last states holds the puts that did | `--unclean` |
| 3. No reader goes on with two versions of a lost step | `a_reader_of_a_lost_step_is_refused` | A refusal needs a power cut before it | `--traced` |
| 3. A replaced process's calls fail | `a_replaced_life_reads_nothing` | A frozen rank is replaced, and wakes | The referee |
| 4. A slow consumer holds its producers | `puts_wait_for_slow_consumers` | The same, for each needed rank | The referee |
| 4. Storage is bounded | `storage_is_bounded` | | The simulator's audit, at each put |
| 5. A wait that cannot end fails, and names its cause | `a_dead_producer_is_named`, `errors_have_a_cause` | Each error needs a fault that explains it. No hang | The referee |
| 6. A run resumes from its checkpoints | `checkpoints_hold`, `tests.chaos.rewinds` | Both kinds of `recover`, `replay = "rewind"`, and rewinds by hand | `--together`, `--chained` |
| 7. Guests | The four `guests_` checks | A guest that is killed and comes again | `--leaving` |
| 8. A supervised run finishes, with a true status, and leaves no process | `tests.chaos.supervised` | Each job's statuses, against where its ranks ended. The archive's files | `--launched`, `--shared` |
| A lost member is missing from one common checkpoint on, and no other is | | One rewind must explain every read of it | `tests/ensembles` |

The brief's five promises are 1 to 5.

## What the earlier passes found

They ran from 89f3bd45 to f76cd907: `make promises` (26 of 26 held), four longer chaos runs, 617 harsh simulator seeds, and 162 recorded jobs' runs with 921 faults.
Those runs made 402,000 puts and 312,000 gets, of which 211,000 and 58,000 were native. No put was lost, and no value was wrong.

| Breach | Seen in | Cause | Now |
| --- | --- | --- | --- |
| **A job that had not finished said that it had**, with 75, or 0 at a run's end | 1 run | `down` came while the ranks were ended for a rewind. The launcher then judged only the tasks that had a process. 0.7.0 had no such state | Fixed in aa294f3c. A task that awaits its start has not finished |
| An interrupted put for all members raised `UsageError` when it was made again | 1 run | Taking in a native put undid its mark as repeatable. An interrupt as the receipt was made left no mark | Fixed in 1f627fd5. The test interrupts it at each of its points |
| A holder kept one read more than planned | Seed 7045 | [The plan did not count it](bugs/a-read-more-than-planned.md) | Fixed in fd3c288e |
| After a spare's takeover under `--share`, a run rewound three times to the same common checkpoint | 1 run | A reader was started again after it had joined, and was then refused as one that had crashed | Open, and in the known issues |

The other alarms were each read, and were not breaches. The scripts were corrected for each, and no run was repeated to make it pass.

| Alarms | Why they were false |
| --- | --- |
| 5 runs | The checker did not know that a detached rank stays finished, which lives of a lost member count, or that ranks which outlive all brokers get `DataLost` in a job too |
| 4 runs | The scripts' own limits: 300 s for a whole run on a starved host, and 3 GB for the disks' images. Such a run is now counted as cut short, and a stall is still a hang |
| 4 runs | A machine came back after its spare had taken over, or after the job had ended. It is refused, or waits, as the manual says |
| 3 runs | A refusal that is promised: a default reader after a power cut, a job that ends before a put that is read ahead, and a reader that closed without its detach |
| 1 run | A sick machine's ranks stayed, since one with checkpoints had finished there. That is on purpose, and the manual now says so |
| 3 of 252 seeds of `--shared --harsh`: 8700039, 8700056 and 8700063 | Each keeps a broker away for 8 to 10 s, with `lost = 6` and no spare. The job rightly gives 75, but the referee does not know that. It is unchanged |
| 1 of 6 runs of another tester's load | Seven calls returned 2 to 3 s late, while the host's load was 700 |

Merged gets and gets of all members became partly native during the check. Four runs of 1,500 steps, with 7,800 interrupts, a second thread and a failover, gave every frame right.

## The limits that are new since 0.7.0

Does any stand in for a fix that could be made?

| Limit | Judgement |
| --- | --- |
| A stand-in without checkpoints is not restarted | **It did.** 0.7.0 promised that restart and did not make it. It is now made (0c9713fd). One that a script hides cannot be told from a model |
| A model that is started again by hand may mix two lives | **In part.** Nothing names such a start, but a process that began after its peer had died is nearly always of a new one. Treating it so would turn the wrong answer into a wait. It changes `protocol/edge.m`, and was not built |
| A rank that wakes with its clock stopped may make one more get | **It does.** It is the price of [expected reads](reads-that-far-expects.md), whose gain was near the noise when last timed. Taking them out would restore the promise. The frames are right |
| An idle rank may hold up its peers after a restart | It does, and is listed as an open bug |
| A job's puts do not survive the crash of both holders' machines | A choice. The brief asks for one crash, and `durability = "disk"` gives 0.7.0's promise |
| A rank with checkpoints may begin just after a read in doubt | No. Refusing it would refuse a model that died between its restart file and `checkpoint()` |
| A rank that shows that it will not replay is believed, and an incomplete step waits for the others to vouch | No. Otherwise two models can wait for each other, or a frame mixes two lives |
| Up to 64 unmade reads are marked. Two stuck disks hold a get, and two full ones leave no record | No. Each errs on the safe side |

## Not covered

- Real machines, and a real file server. Machines were network namespaces on one kernel, with loop devices for disks, and one clock.
- In the last check's recorded jobs, no machine was lost for good beside a spare. Eight were in the earlier passes, and the scripted tests and `--shared` have it.
- Slurm only by its scripted tests. The recorded jobs' scheduler is a variable in the environment, and a kill of every process.
- The simulator never appends horizons on the native thread. Only the real runs do.
- In an ensemble under faults: guests, detaches, stand-ins, `across` and edits. Each has scripted tests.
- Methods other than conservative regridding, vectors, and OASIS models, under random faults.
- The known issues' own triggers. Their tests are expected to fail, and run with the suite.
