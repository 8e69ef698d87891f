# `rewind` exited with 0 although a shard was lost

`tools6/06`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It said where each model would begin again, and their joins raised `DataLost`.

**Cause.** Through brokers, a lost shard was not asked which cuts it lacks. Nothing was asked for the run's beginning.

**Fix.** Both ways refuse while a component's shard is lost.

**Cost.** Such a folder cannot go back even to its beginning, which it could not before either. It needs a backup or a new `--dir`.

**Test.** `tests/runs/test_rewind_of_a_lost_shard.py`.
