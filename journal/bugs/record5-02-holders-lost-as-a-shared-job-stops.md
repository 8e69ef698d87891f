# Both holders of a shard that died as a `--share` job stopped ended its chain

`record5/02`

**Found by** an independent tester (a model) of the record of clients' requests, once in 124 random runs.

**How it showed.** Both were killed within about 0.3 s after the last rank's close. Every machine gave `NotSaved` and 1, though a next job went on from the cut. Killed
earlier, they gave 75. 0.6.0 hung there.

**Cause.** [The same case](record3-holders-lost-as-a-job-stops.md) was mended only for Slurm, by a look at the shared folder.

**Fix.** The coordinator's verdict on the stop says whether only holders were lost, every component can restart, and no restore or rewind by hand is needed. Every machine and
spare then gives 75, and so does `run` under Slurm. A disk that fails under a living broker still gives 1.

**Cost.** None. Three jobs in a row without progress end a chain, as before.

**Test.** tests/launch/test_holders_lost_as_a_shared_job_stops.py, in which the holders die as they are asked to write. I saw it fail without the fix.
