# `INPUT` read the first of two records with one time

`psmile/19`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** OASIS reads the last.

**Cause.** The search stopped at the first.

**Fix.** It takes the last.

**Cost.** None.

**Test.** `test_files_are_read_and_written_at_the_times_that_a_model_meets`, in `tests/oasis/test_habits_of_models.py`.
It passes under OASIS3-MCT 5.2 too.
