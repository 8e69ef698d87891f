# An upgrade lost the saved steps of a filled map

`values2/01`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** After an upgrade from 0.4.0, reads that had been put raised `StepReleased`.

**Cause.** Every plan was made again. The new one needed a producer rank whose steps the old one had let go.

**First fix.** A shard kept its old plan if the new one needed another producer rank. Other shards of the input then had the
new weights, so each read mixed both, and only an edit corrected it. A read that some ranks had made under 0.4.0 was mixed too.

**Fix.** The coordinator chooses once in each job, for all shards of an input: see
[the design](../weights-of-an-earlier-release.md). While the old weights are kept, producers keep steps for both plans, so the
first job that begins past the saved reads has today's.

**Cost.** The job that keeps them does so to its end, and every rank warns. Until they are replaced, the input's first read in a
job waits for the plans of all its shards. One optional field each in a component's record, a plan and a cursor.

**Since then.** The input changes over within the job, and a shard with no old plan has a say: see `edits10/04` and `stored/03`.

**Test.** `tests/runs/test_choice_of_weights.py`, with regrid workers and a failover, and
`test_what_0_4_0_began_goes_on.py`. By hand, 124 combinations of field, reduction and setting gave 0.4.0's own values in a
half-made read, and a new run's in the next job.
