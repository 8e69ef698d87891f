# A model that puts at the end of its step was to restart past an unread read

`edits7/03`

**Found by** an independent tester (a model) of edits.

**How it showed.** It had put t=40 and had yet to get t=40. With `checkpoint_every` gained, its `restart_time` was 50.

**Cause.** The fix of `tools6/07` counted only unread reads that are later than the last put.

**Fix.** One at the time of that put counts too.

**Cost.** That put may be made again, as a replay.

**Test.** `tests/runs/test_what_an_edit_leaves_to_the_past.py`.

**Undone.** This fix sent another kind of model back a step ([`edits8/02`](edits8-slips-of-the-last-fixes-to-edits.md)). The bug is open
again, and its test is in `tests/known_issues/test_gains_and_upgrades.py`.

**Since fixed** by [one rule for edits](../one-rule-for-edits.md). Its test passes.
