# Every `--share` command exited with 0, though a rank never finished

`launch/04`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** The last reader's machine was lost after the producers had finished. The others exited with 0 in
silence. So they did after its crash, or a `down`.

**Cause.** `_all_finished` counted a lost machine as finished, and `is_over` took any end of its broker for the end of
the run.

**Fix.** A stop says whether it is a finish (`RunRecord.finished`), and each broker notes that in its folder as it
exits. A machine exits with 0 only on that note. A lost machine that never reported its ranks' exits, even one given up
with `drain --lost`, stops the run as failed and is named. See [the audit](../exit-statuses.md).

**Cost.** One optional field in the run's record. A machine that was cut off while the run ended exits with 1, since it
cannot know.

**Test.** `test_no_machine_exits_with_0_if_the_last_rank_never_finishes` in `tests/launch/test_run_needs_evidence.py`.
