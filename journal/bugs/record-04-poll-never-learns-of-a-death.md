# A poll never learnt that its producer was dead

`record/04`

**Found by** an independent tester (a model).

**How it showed.** Gets with a timeout under a second raised only `Timeout`, without end.

**Cause.** A survey began only when one call had waited a second, and its verdict went only to that ticket.

**Fix.** A polled read has an age of its own, and is reported as `RankReport.poll`. No chain of waits leads through it.
A verdict that comes between polls is kept for the next get, until the next survey. See [the design](../polls.md).

**Cost.** A read that was polled twice and then left keeps the run surveyed, as a waiting get does, and status lists its
rank as waiting.

**Test.** `tests/runs/test_polling.py`, `test_a_poll_learns_that_its_producer_is_dead_and_then_that_it_is_back`.
`test_ranks_that_poll_for_each_other_are_in_no_deadlock` guards the other side.
