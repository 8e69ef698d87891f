# Two entries with one restart variable kept the earlier put

`oasis/04`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** The next job began from another field than under OASIS. Also, a restart file in a missing folder
failed only at the job's end, and `put_inquire` of a lagged `OUTPUT` gave 7 for 9.

**Cause.** Staged variables were ordered by their entries' numbers. Nothing checked the other two cases.

**Fix.** They are ordered by the time of their puts. The folder is checked at `oasis_enddef`, and the code is 9.

**Cost.** None.

**Test.** `test_of_two_entries_with_one_restart_variable_the_later_put_stands`,
`test_a_restart_file_that_cannot_be_written_is_refused_at_once`,
`test_put_inquire_knows_that_a_lagged_output_goes_to_the_restart_file`, in `tests/oasis/test_habits_of_models.py`.
