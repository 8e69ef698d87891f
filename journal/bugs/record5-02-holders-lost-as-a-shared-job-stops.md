# Both holders of a shard that die as a `--share` job stops end its chain (open)

`record5/02`

**Found by** an independent tester (a model) of the record of clients' requests, once in 124 random runs.

**How it shows.** Both are killed within about 0.3 s after the last rank's close. Every machine gives `NotSaved` and 1, though a next job goes on from the cut. Killed
earlier, they give 75. 0.6.0 hung there.

**Cause.** [The same case](record3-holders-lost-as-a-job-stops.md) was mended only for Slurm.

**Not tried.** It was found after the last change of the source.

**Test.** None. The tester's script hits that moment by a sleep, which a test may not.
