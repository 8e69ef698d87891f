# A seed that missed a copy's first job counted as a stranger

`copies2/01`

**Found by** an independent tester (a model) of the fixes to copies and the launcher.

**How it showed.** With another seed away, the copy never started.

**Cause.** After the fix of `launch/10`, the roll call compared lineages, and an unstarted copy's shares nothing with
the new run's.

**Fix.** A copy that has yet to start names no run in the roll call, like a new seed.

**Cost.** None.

**Test.** `tests/cluster/test_seeds_of_a_copy.py`.
