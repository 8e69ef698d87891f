# `run` stopped the brokers under an archiver that was started by hand

`tools30/09`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With no fault, both gave 0, and three of six days were written.

**Cause.** A job ended with its launched ranks.

**Fix.** It waits for the run file's other ranks that are running (`launch/supervision/unlaunched.py`). One that makes
no step for `timeouts.stalled` is named and left. One that has not joined is not waited for. Their steps are kept.

**Cost.** A reader that has read all and never closes delays the end by 10 s.

**Test.** `tests/launch/test_started_by_hand.py`.
