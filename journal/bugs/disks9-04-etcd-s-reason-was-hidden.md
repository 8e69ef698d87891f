# The report of etcd's crash never gave its reason

`disks9/04`

**Found by** a developer (a model), in the logs of [a fault run](../full-size-checks.md).

**How it showed.** With etcd 3.4, every report ended in "unrecognized environment variable". The next start then overwrote etcd's log.

**Cause.** The report took the log's first line, which is that warning.

**Fix.** It passes over that line.

**Cost.** None.

**Test.** `test_the_report_of_a_crash_gives_etcd_s_own_reason`, in `tests/cluster/test_etcd_member.py`.
