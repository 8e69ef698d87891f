# The check of room counted a piece once for each of its readers

`room-shared-pieces`

**Found by** a developer (a model), who asked why two tests needed 13 GB of free disk.

**How it showed.** A run with two readers of the same steps was refused on a disk that had room for all it could keep.

**Cause.** `worst_storage` added up the pieces that each input keeps. But each input keeps the latest pieces that it uses,
and a holder stores a piece once. The ocean of the whole-job benchmark was counted 32 pieces, and can keep 17.

**Fix.** Inputs of one period and phase count as the one that keeps most, and sparser ones count only what reaches
further back than the densest. Where sparse periods differ, the sum is still an upper bound.

**Cost.** None. `gridlink plan` prints smaller figures.

**Test.** `tests/simulator/test_pieces_in_the_plan.py`. The simulator's audit and the chaos checker now hold brokers to the
plan itself. `test_worst_storage_bounds_what_is_really_kept` pinned the double count, and has the same bounds on the right sum.

**What is counted rightly.** The backlog of `test_sick_machines.py` has one reader, with checkpoints 200 steps apart. It can
keep 801 steps: a consumer may be two intervals overdue and then close. The test never does, but the check cannot know that.
`run.end` does not cap the count, since the next job may raise it, and a run that has been let in is only warned.

**A wrong guess.** The far holder seemed able to keep 24 unfolded pieces, on credit given before it reported its backlog.
Each put's answer replaces that credit, and no story got past 16.
