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

**A second fix.** A model that printed such an error, went on, and then exited silently before its next checkpoint was
still taken to have died of it. A rank's status now has the time of its last put or get. If that is later than the error's,
the crash is restarted as any other. A wrong guess costs restarts, until it crashes at the same step again, and the error
still calls for a rewind. A model that makes no call for a later time shows nothing that one which died of the error would not.
