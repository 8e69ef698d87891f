# The last check of 0.6.0

Earlier releases' features brought 500 bugs behind a green CI. So every check that the suite leaves out was run on the
finished code. The host had 32 cores, which others shared, at a load of 50 to 600.

## Results

| Check | Commit | Result |
| --- | --- | --- |
| `make model` | c7ecf728 | 218 of 218 cases |
| The same | c5461968 | 224 passed, 0 failed |
| `make promises`, seed 495389 | c7ecf728 | 21 of 22 runs held. The other found [a bug in the way round to a holder](rank-detours.md), now fixed |
| `make promises`, seed 707044 | cfc03989 | 21 of 22 held. The other found [a bug in a job's start](bugs/a-broker-killed-during-the-start-ended-the-job.md), now fixed. The run that had failed before holds |
| The same seed, after that fix | e952701d | 22 of 22 held |
| The 32 tests of 0.5.0's open bugs that had to pass | c7ecf728 | All pass |
| The seven acceptance stories | c7ecf728 | All hold |
| Testers' 249 scripts | c7ecf728 | 225 hold as written, and 232 with their triggers left out. The rest are below |
| The same, as written | cfc03989 | 224 hold. `storage/03` failed to set up its race; at e952701d it held five times of five |
| 0.5.0's tutorial, pages and examples, by its own nine tests | a8331365 | All pass, unchanged |
| `make demo` on a fresh clone | a8331365 | 2.8 billion values, none wrong |
| The demo from a wheel, with its sources gone | a8331365 | The same |
| The suite, at a load of 390 | d78aea48 | 6,846 pass, and 2 fail. `test_a_spare_replaces_a_machine_that_the_demo_loses` timed out while it still stepped, and is unchanged. `test_starved_member.py` raced a probe that timed out, and was replaced |
| Every release's stored runs, recordings and archives | 0a68cc01, c5461968 | All 64 tests pass |
| Public names and the commands' options, against 0.5.0's | 0a68cc01 | No option is gone, and no documented name but those in the upgrade steps |

## Fresh seeds

Of 20,000 seeds, with `--harsh --mixed --first 9100000` at c7ecf728, three failed. They took 70 minutes on eight cores.

| Seed | Breach | Cause |
| --- | --- | --- |
| 9101939 | A get was not answered | The referee. It excuses a get past the end, whose producer waits to close, but knew it by only one of its two names |
| 9104282 | A shard was lost with one disk | [A bug](bugs/a-late-coordinator-disowned-a-copy.md), now fixed |
| 9110294 | Two reads came again, both marked | [A bug](bugs/two-reads-come-again-after-a-power-cut.md), still open |

At cfc03989, 1,924 more were run with `--between`, 1,001 with `--months` and 1,223 with `--mixed`, all harsh. One failed:
9140533, in which both models had a lag of a month and `max_behind = 1`. That is a true deadlock, with no fault at all, so
such a pair is no longer drawn. A second reader agreed. At e952701d, another 1,143, 513 and 831 of those kinds all passed.

## The scripts that do not hold as written

Where an upgrade step explains a script, a copy that takes the step was run too.

| Scripts | Why | The copy |
| --- | --- | --- |
| `known/17`, `35`, `39`, `leads/07`, `specs/04`, `storage/01`, `06` | Upgrade step: a run on tmpfs must be disposable | All 7 hold |
| `connectors/03` | Upgrade step: a consumer that stops early must detach | Holds |
| `connectors/01`, `14`, `15` | Upgrade step: an archiver's ranks wait for each other, so none gets ahead | All 3 hold, without their wait for that |
| `experiments/04` | The same, and then its edit is refused, as in the next row | |
| `connectors/12`, `13`, `experiments/10`, `20` | Upgrade step: finish the job or rewind before an edit. The edit that did the harm is refused | |
| `launch/06`, `14` | They expect status 75 for a lost node. The job now goes on without it | Both hold, if they ask for further reads |
| `leads/05`, `production/04`, `experiments/12` | They need PyTorch, or 0.3.0 | All 3 hold, unchanged, once they have it |
| `experiments/21` | A [known issue](../docs/known-issues.md): after an edit, saved steps wait for their producer's join | |
| `failures/05` | A miss: a Slurm job that loses its first node idles until Slurm notices | With a longer wait, it is requeued after 397 s, and loses nothing |
| `failures/11` | [A miss](short-memory.md): brokers are killed at a limit of memory that nothing shows them | |

Of the 17 that fail without their triggers, 16 are among these. The other is `reports/04`, which needs the upgrade step
`--stamped`, and then holds both ways.

## Costs

These were measured at c7ecf728.

| Figure | Aim | Found |
| --- | --- | --- |
| Syncs on a checkpoint's path | Under 3 | 2.25 |
| The same with `wait=False` | Under 0.3 | 0.04 |
| Bytes written for each byte put, when models recover together | Under 0.5 | 0.46 |
| File operations as a rank starts | At most 400 | 398 |
| Set-up for each pair of machines | At most 2.5 ms | 2.5 ms |
| A broker's growth for each cell of the whole grid: plain | Under 15 bytes | 11 |
| With a budget, in three runs | | 37, 0 and 4 |
| With strays | | **19** |
| With a map file | | **26** |

The last four compare the largest peak of 16 brokers with that of 4. As the budget's three runs show, their noise is
larger than the aim, so the aim is not shown to be met.

## Second readings

The tests that were changed between 85710027 and c7ecf728 were read beside their old forms, by a developer (a model) who
had written none of the changes.

| Change | Verdict |
| --- | --- |
| `World.await_close` also ends if a rank of a detached component has failed | As strict. It stands for the model's own barrier, in which no call of Gridlink's is made. Such a rank is never started again, so the old wait could not end: under it, seeds 9000229 and 9001849 hang with only that one rank left. Its error has been judged before, and each close that follows is judged too |
| `test_between_restarts.py` became tests in `test_between.py` | Stricter. Its three seeds were expected to fail, and must now pass, with a fourth. They draw their numbers in the same order |
| `test_rebuilt_records.py` | Stricter: one more assertion |
| `sickness.relaunch`, `mutations.py`, `test_room.py`, and the new words for stamps and marks | The same demands. Each patch raises if its target is missing |

These were changed later.

| Change | Verdict |
| --- | --- |
| `test_rounding_between_kinds.py`, the polygon with other corners in `test_masks.py`, and the boxes in `test_exact_geometry.py` | **Weaker, on purpose.** They demanded that rounding leave no slivers between unlike grids, which are now [taken as given](single-precision-edges.md). That is still a known issue, with the old demand as its expected failure. The first had also lost its comparison of values, which is back |
| `test_single_precision.py` | Weaker at a regional grid's rim, for the same reason, and 1e-12 for 1e-13 in one total. Inside the rim it is stricter, and now checks a merge's integral |
| `test_single_precision_seam.py` | As strict. It compares fractions, where the joining of edges now shows |
| `test_weights_of_0_5_0.py` | The same assertions, but a patch now makes the merges' weights change. A new test shows that they stay without it |
| `test_one_that_waits_for_a_backlog...` | As strict. It relied on its seed never to redeem a receipt, and now says so |
| The waits in two tests of edits | As strict. No assertion changed |
| `test_starved_member.py` | As strict. Its first etcd must still be replaced, and a later one can serve only if it is given longer. No assertion changed |
| `between._Historian.piece`, `test_rewind_others.py` | The same demands. The referee now takes a cut's boundary from the code that it judges |
| `variety._require_answers` | Another reader agreed. It excuses only gets past the end, whose `EndOfStream` is still checked |

The known issues' expected failures were not strict, since three were races against a wait of some seconds. Those waits
now last until the bug shows, and all are strict. Four entries had no test, and now have one. The failures on 1,000
machines still have none.

## Two late results

Of two runs of the whole suite on the final source, one failed `test_no_machine_exits_with_0_if_the_last_rank_never_finishes[given up]`.
The brokers stopped 0.35 s after the lost machine's shards had moved, and all three machines exited with 1 instead of 75. The stop's note had `cut_short`,
but neither `lost` nor `failed`. Who asked for that stop was not found. The test is unchanged.

`python -m tests.chaos --halvard --hasty --failovers 1` gave no verdict in two runs, which were ended after 230 and 420 s. In the second, its sixth fault came after
about 140 s, and nothing more was printed. Whether it hung is not known.
