# An upgrade lost the saved steps of a filled map

`values2/01`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** After an upgrade from 0.4.0, reads that had been put raised `StepReleased`.

**Cause.** Every plan was made again. The new one needed a producer rank whose steps the old one had let go.

**Fix.** If a new plan gives any consumer rank a producer rank that the old one did not, the shard stores the old plan
under the new name, and logs that it keeps it. A regrid worker chooses so for its own cells.

Every rank of such a shard warns at its first get. Any edit, or `--redecompose`, then gives it the right weights. That had
been so before, but the saved steps then lacked the cells of the new producer ranks. So the edit now plans the input itself
and is refused while a read still to be made would lack one (see `tools4/02`).

**Cost.** Both plans are decoded once. Left: the correction is not automatic, since the producer is ahead at most stops, and
until then other shards of that consumer may have the right weights. A lagged input of a run without checkpoints always
has such a read, so an edit must rename it.

**Test.** `tests/runs/test_what_0_4_0_began_goes_on.py`, on a folder that 0.4.0 wrote. It has no regrid workers.
