# `next_time` stayed at an old closing put

`record22/01`

**Found by** an independent tester (a model) of records under faults, and of the fixes to closing puts.

**How it showed.** With monthly puts, `run.end` went from day 45 to 365 and then 730. The third job was told to begin at
day 59, not 396. It came from the fix of `cuts21/01`, and no release had it.

**Cause.** The shard keeps a guess's mark for good. An equal repeat cleared only that life's copy.

**Fix.** `next_time` names a guess only while it is the last saved put. The mark stays, so a repeat that differs is
still refused.

**Cost.** No message is added.

**Test.** `test_next_time_leaves_a_guess_behind_once_a_later_put_is_saved`, in `tests/runs/test_closing_puts.py`.
