# `oasis_def_var` on a rank that does not couple ended the job

`psmile/18`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** Its partition's id was refused.

**Cause.** That of [`psmile/10`](psmile-10-left-out-rank-counts.md).

**Fix.** The same. Its definitions are not checked.

**Cost.** None.

**Test.** `test_what_a_rank_that_is_left_out_defines_does_not_count`, in `tests/oasis/test_habits_of_models.py`. It
passes under OASIS3-MCT 5.2 too.
