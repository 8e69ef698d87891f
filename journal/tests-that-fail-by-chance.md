# Tests that fail by chance

**Problem.** Two whole runs of the suite each failed in one test of 9,800, on commits that had passed before. About 4,300 tests start real processes,
so a race that shows once in 10,000 tests spoils one run in three.

**Method.** The suite runs over and over beside other work, at a load of 60 to 130 on 32 cores. Each failure is traced to its cause, and repeated on purpose.
No test is rerun until it passes, and none is taken out of the suite.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_and_if_the_copies_of_mpirun_each_spread_over_the_job` | The product's. Copies of `mpirun` crash by themselves before any rank starts, in 2 jobs of 12. The launcher looked for the refusal only in a task's first start, so it then restarted the task five times, and never gave the remedy | It looks in every start. A new test makes each copy crash once |
| `test_a_sound_cluster_passes`, and any test that starts MPI by `srun` | Slurm's, below | The tests' cluster sets `SLURM_PMIX_FENCE=tree`, and the manual says so |
| `test_a_guest_archiver_gives_0_only_if_it_has_every_saved_read` | The product's. The archiver was frozen just as it asked for the run's past. The run stopped meanwhile, and it then waited `timeouts.stalled` for a coordinator | That question ends when the folder says that the run has stopped, and the folder answers it. A new test stops the run at that moment |

## A crash in `MPI_Init`

A C program that only calls `MPI_Init`, `MPI_Allreduce` and `MPI_Finalize` crashed on three nodes, with Slurm 22.05, PMIx 4.2.2 and Open MPI 4.1.4.
Its core shows a rank that still waits in the first fence of `MPI_Init`, and gets a message from a peer that is past the second. No handler for messages is set by then.
By default Slurm uses a ring for some fences and a tree for others, which may be how one overtakes the other. That is a guess.

| Setting, at a load of about 90 | Crashes | Starts |
| --- | --- | --- |
| The default | 3 | 598 |
| `SLURM_PMIX_FENCE=tree` | 0 | 592 |
| `SLURM_PMIX_DIRECT_CONN=false` | 0 | 573 |
| The default, in a second trial | 19 | 1,566 |
| `SLURM_PMIX_FENCE=tree`, beside it | 0 | 1,550 |

The first trial alone could have been chance, one time in eight. `SLURM_PMIX_DIRECT_CONN` changes how a step meets a lost node, so the fence was taken. Gridlink does not set it for users: a site chooses its fence, and the policy restarts such a rank.

## A deadlock that status did not name

`benchmarks.root_cause` once saw only "Nobody is held up" for 60 s, at a load of 200. Its ranks catch `Deadlock` and make the same get again. A get counts in a cycle only
after 1.25 s, and the survey that finds the cycle ends those gets. So status named it only if its own survey was that one: in 2 of 14 looks, and in 2 of 15 with 0.7.0.

The coordinator now remembers that a rank was in a deadlock, for as long as it stands at the same call. Such a cycle is named at once, in 14 of 14 looks after the first.
It still raises only after 1.25 s, since a rank may follow the error with a brief poll.
