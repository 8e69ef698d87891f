# A consumer without checkpoints silently missed puts when its mean lengthened

**Found by** an independent tester (a model), with random edits of periods and lags.

**How it showed.** After the window 0 to 50, its next was 100 to 190, and nothing was logged.

**Cause.** It went on at the first window that lay wholly after the puts it had had.

**Fix.** It goes on at the first window that reaches a put it has not had, as a model with checkpoints does.

**Test.** `test_a_consumer_without_checkpoints_misses_no_put_as_its_mean_lengthens`.
