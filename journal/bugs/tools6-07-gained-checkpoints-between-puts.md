# A model that gained checkpoints was to restart at a time that it had not reached

`tools6/07`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It put every 40 and had stopped at 50. Its `restart_time` was 80, and `get` refused that.

**Cause.** The time was taken from its outputs alone.

**Fix.** An unread read that is later than its last put counts too. No put is repeated.

The script's `--ahead`, a model that gets later times than it puts, is unchanged. It had made the reads from `restart_time` before
it took checkpoints, asking again raises `StepReleased`, and `next_time` gives its place. A refusal would bar it for good,
though it works if it goes on reading ahead. It is open, with an expected failure in `tests/known_issues/test_gains_and_upgrades.py`.

**Cost.** None.

**Test.** `tests/runs/test_edit_upon_edit.py`.

**Since fixed** by [one rule for edits](../one-rule-for-edits.md). Its test passes.
