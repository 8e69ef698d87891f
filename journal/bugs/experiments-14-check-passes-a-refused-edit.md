# `check --dir` passed an edit that the job refused

`experiments/14`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** `check` exited with 0, and `up` with 1.

**Cause.** The preview repeated only half of the edit's steps.

**Fix.** It calls the same `prepare`, with no draft to write.

**Cost.** `check --dir` folds the open windows, as the edit will.

**Test.** `test_check_refuses_what_the_next_job_would` in tests/runs/test_edits_keep_every_read.py.
