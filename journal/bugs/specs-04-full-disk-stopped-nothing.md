# On a full disk, `down` stopped nothing

`specs/04`

**Found by** an independent tester (a model) of Gridlink's assumptions about the systems that it runs on.

**How it showed.** SIGTERM and `down` both ended with "No space left on device", and left all brokers running.

**Cause.** `status.json` was written before the request to stop, and its error passed every handler.

**Fix.** Failing to write `status.json` or `stopped` does not hold up the stop.

**Cost.** If the coordinator cannot commit either, `down` waits 45 s for it, and 60 s for the brokers' writes.

**Test.** `test_a_full_disk_does_not_keep_the_brokers_running` in `tests/launch/test_down_needs_evidence.py`.

**Wrong guess.** The first version took 180 s, since each of three waits had a minute of its own.
