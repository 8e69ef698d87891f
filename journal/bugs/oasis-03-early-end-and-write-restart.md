# A job that withheld its restart files exited with 0

`oasis/03`

**Found by** a developer (a model), by comparison with OASIS3-MCT 5.2.

**How it showed.** This is K68. If one model ended before its last lagged put, all files stayed old, and the next job of
the chain began from them. Also, `write_restart` in a group or in the last period gave other files than OASIS's.

**Cause.** Withholding only printed a line. And a `write_restart` counted only for its own put.

**Fix.** The job fails if another entry had reached its end. Under a plain `mpirun` only the last rank to exit does, so
that no model's output is cut short. A `write_restart` stays pending as in OASIS, where that test passes too.

**Cost.** Such a job exits with 1, and under OASIS with 0 and half-new files.

**Test.** `test_no_file_changes_if_one_model_gives_up_before_its_last_put`,
`test_write_restart_in_a_group_and_in_the_last_period`, in `tests/oasis/`.
