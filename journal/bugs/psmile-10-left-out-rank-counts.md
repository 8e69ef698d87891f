# A rank that was left out of the coupling hung the job

`psmile/10`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** With a lagged entry the job hung in `oasis_terminate`.

**Cause.** Its partitions counted, so its team waited for it.

**Fix.** Such a rank brings no definitions. If it had defined cells, its put or get is refused, as in OASIS.

**Cost.** None.

**Test.** `test_what_a_rank_that_is_left_out_defines_does_not_count`, in `tests/oasis/test_habits_of_models.py`. It
passes under OASIS3-MCT 5.2 too.
