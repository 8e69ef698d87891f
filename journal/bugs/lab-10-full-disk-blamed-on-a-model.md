# Status blamed a model for a full disk

`lab/10`

**Found by** an independent tester (a model) of a lab's daily use.

**How it showed.** The first line said that a running rank "cannot be reached through its brokers".

**Cause.** The root cause ignored the brokers' disk errors.

**Fix.** It names the failing disk and its error, in status and in the calls' errors.

**Cost.** None.

**Test.** `tests/simulator/test_polls_meet_errors.py`: `test_a_wait_behind_full_disks_names_one`.
