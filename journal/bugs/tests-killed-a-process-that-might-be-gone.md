# Tests killed a process that might be gone

**Found by** a developer (a model) who read the tests for races. It was never seen to fail.

**Cause.** Seven places in `tests/launch` listed a machine's processes and killed them, parents first. Some children end with their parents.
If `init` has reaped one before its turn, `kill` raises `NoSuchProcess`. A pause of 20 ms after each kill did not force that, under an `init` that reaps every 2 s.

**Fix.** `Process.destroy` in `tests/harness.py` passes over a process that is gone. `test_lost_quorum.py` freezes them all first, and now kills children first.
No assertion was changed.

**Cost.** None.

**Test.** The same ones.
