# `down` killed brokers that were still writing

`specs/03`

**Found by** an independent tester (a model) of Gridlink's assumptions about the systems that it runs on.

**How it showed.** On a disk that took 1 to 3 MB/s, `down` killed the brokers after 120 s, printed "Stopped the run" and
exited with 0. All 60 steps were gone.

**Cause.** `local.down` only logged a timeout of its request, sent SIGKILL after a fixed time, and succeeded by default.

**Fix.** `admin.stop` waits for as long as a coordinator answers and can commit. After SIGTERM, `await_writers` waits
for as long as the data folders grow, also under Slurm and `--share`. Without the coordinator's answer, success needs
two disks that have every put. See [the audit](../exit-statuses.md).

**Cost.** `down` can take minutes.

**Test.** `test_brokers_that_are_still_writing_are_not_killed` in `tests/launch/test_down_needs_evidence.py`, and
`test_a_stop_outlasts_its_timeout...` in `tests/simulator/test_stop_needs_evidence.py`.

**Not used.** A process's count of written bytes as the sign of progress. On a full disk, the retries would raise it for
ever.
