# A broker's pause ended the wait for a reader that was started by hand

`tools40/01`, which the fix of `tools30/09` missed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A broker was paused for 3 s while `run` waited for such a reader. `run` gave 0, and stopped the brokers under the
reader, which had 16 of 20 reads left.

**Cause.** One status was believed. Amid a failover it shows a live rank as absent or lost.

**Fix.** `Survey` gives no status while a rank's brokers are silent, or an awaited rank has only just lost its line, for up to
`timeouts.lost`. The wait for guests (`clients40/02`) uses it too.

**Cost.** A finished job stays 10 s longer after such a reader has been killed.

**Test.** `test_a_status_from_amid_a_failover_ends_no_wait`, in `tests/launch/test_started_by_hand.py`. Its first two cases were seen to fail without the fix. It alters a real status,
since only one real pause in four hits the survey.
