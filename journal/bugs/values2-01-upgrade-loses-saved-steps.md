# An upgrade lost the saved steps of a filled map

`values2/01`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** After an upgrade from 0.4.0, reads that had been put raised `StepReleased`.

**Cause.** Every plan was made again. The new one needed a producer rank whose steps the old one had let go.

**Fix.** If a new plan gives any consumer rank a producer rank that the old one did not, the shard stores the old plan
under the new name, and logs that it keeps it. A regrid worker chooses so for its own cells.

**Cost.** Such a shard keeps the weights of 0.4.0 for the rest of the run, faults included. Changing at a later job
would meet the same gap, as the producer is ahead at most stops. Both plans are decoded once.

**Test.** `tests/runs/test_what_0_4_0_began_goes_on.py`, on a folder that 0.4.0 wrote. It has no regrid workers.
