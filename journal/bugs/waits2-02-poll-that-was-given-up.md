# A poll that was given up made other ranks' gets fail at once

`waits2/02`

**Found by** an independent tester (a model) of the fixes to waits.

**How it showed.** Once it was `stalled` old, another component's first get raised `PeerStalled` in 0.4 s.

**Cause.** A poll went on ageing, and all who wait for one rank share a verdict.

**Fix.** For that verdict, a poll is only as old as it was at its last get.

**Cost.** None.

**Test.** `tests/runs/test_polling.py`, `test_a_poll_that_was_given_up_does_not_shorten_another_rank_s_wait`.
