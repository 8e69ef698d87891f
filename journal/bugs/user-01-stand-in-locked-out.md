# A stand-in could not rejoin with other fields, files or readers

`user/01`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** After an edit, or with next year's file, its join was refused for another mask. `user/02`,
`user/10` and `connectors/20` are the same mistake.

**Cause.** The mask and the region were chosen anew in each job.

**Fix.** If its join is refused, it joins with the cells and mask that the run has stored, from the carryover or the
brokers. For values under that mask, see `user/02`.

**Cost.** Such a job reads the files' masks twice.

**Test.** tests/bindings/test_stand_in_rejoins.py, for the mask; the region and the carryover only by the bugs' scripts.
