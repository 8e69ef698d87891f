# A remask was refused to ranks that give their own corners and have halos

**Found by** an independent tester (a model), with random chains of jobs.

**How it showed.** "This rank has taken cells of another", though no cell had changed hands.

**Cause.** A masked cell is filed under the last rank that lists it, even in a halo. Once it was wet, its owner seemed to have taken it.

**Fix.** Only a cell of which the other rank has saved values counts as taken.

**Test.** `tests/runs/test_remask.py`.
