# Another user could block `up` and `down`

`leads/12`

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** A shared lock on `launch.lock`, taken by `nobody`, kept both waiting for ever.

**Cause.** The lock files had the umask's mode, and a read lock needs only the right to read.

**Fix.** All three kinds are made with mode 0600, and old ones get it when they are next taken.

**Cost.** None.

**Test.** `test_no_other_user_can_open_the_locks` in `tests/launch/test_down_needs_evidence.py`.
