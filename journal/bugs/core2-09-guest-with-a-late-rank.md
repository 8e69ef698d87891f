# A guest with a late rank was dropped when its other rank was away for a moment

`core2/09`

**Found by** an independent tester (a model) of the fixes to the core.

**How it showed.** Its first rank was back after 2 s, with `lost` at 6 s, and all its steps were gone.

**Cause.** The patience for a guest with no rank at work was set against the whole wait, not the time that its ranks had
been away.

**Fix.** It is set against the time since any of its ranks was heard of.

**Cost.** None.

**Test.** `tests/runs/test_waits_on_fresh_evidence.py`, `test_a_guest_with_a_late_rank_may_be_away_for_a_moment`.
