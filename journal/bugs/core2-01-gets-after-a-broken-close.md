# After a broken close, gets worked and steps were dropped

`core2/01`

**Found by** an independent tester (a model) of the fixes to the core.

**How it showed.** An interrupt broke off `close`. The model went on reading, but no put was held for it, and nine steps
went.

**Cause.** The fix of `clients/03` left the link open, though its `Close` might have been sent.

**Fix.** Once `Close` may have been sent, the only call allowed is another `close`.

**Cost.** None.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`,
`test_a_close_that_is_broken_off_once_it_is_sent_allows_only_another_close`.
