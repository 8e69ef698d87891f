# The last lines of a log decided whether to restart

`specs/05`

**Found by** an independent tester (a model) of Gridlink's assumptions about the systems that it runs on.

**How it showed.** A `ReplayMismatch` that was logged and survived ended the run at a later SIGKILL. One that was
followed by 300 lines of timers caused no rewind.

**Cause.** `Crash.error` searched the last 200 lines, whatever the process had died of.

**Fix.** `diagnosed` takes the error that the rank told its broker as it left. If it told none, the last 4 MiB of the
log count, but not before a single rank's last traceback, not after it was killed, and not an error from before the last
checkpoint.

**Cost.** One status for each batch of crashes.

**Test.** `tests/launch/test_cause_of_a_crash.py`.

**What is left.** A model that prints such an error, goes on, and then exits silently with another status before its
next checkpoint is still taken to have died of it. The run then ends with 1.
