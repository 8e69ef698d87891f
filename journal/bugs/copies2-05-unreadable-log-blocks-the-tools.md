# One unreadable log made `rewind`, `branch` and every edit fail

`copies2/05`

**Found by** an independent tester (a model) of the fixes to copies and the launcher.

**How it showed.** Each exited with a bare `OSError`, though the other copy was sound.

**Cause.** After the fix of `storage/12`, `read_log` raises, and `StoredRun` did not catch that.

**Fix.** `StoredRun._logs` passes over such a log if another has all that was acknowledged, and otherwise refuses.
Passing over it always would let a read error send a rewind to an earlier cut.

**Cost.** None.

**Test.** `tests/runs/test_one_unreadable_log.py`.
