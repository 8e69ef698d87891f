# A field could not be removed after a job that ran to `run.end`

`user/04`

**Found by** an independent tester (a model) of whole experiments, run as a user would.

**How it showed.** The archiver was said to have yet to write it.

**Cause.** Its last read stays kept when it closes, and counted as unwritten.

**Fix.** A rank that has closed is done with its last read.

**Cost.** None.

**Test.** `test_a_field_may_go_after_a_job_that_ran_to_its_end` in tests/apps/test_archiver_started_by_hand.py.
