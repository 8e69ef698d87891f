# `OUTPUT` and `INPUT` ended a job that stepped over a time

`psmile/14`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** Steps of 40 minutes with an hourly entry failed at 80.

**Cause.** The clock applied the rule for exchanges to entries with no partner.

**Fix.** These act at the times that the model meets.

**Cost.** None.

**Test.** `test_files_are_read_and_written_at_the_times_that_a_model_meets`, in `tests/oasis/test_habits_of_models.py`.
It passes under OASIS3-MCT 5.2 too.
