# A chain served day 31 as day 35

`cuts/01`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** A job ended on day 31, between two puts. The manual's closing put saved that day's state as day 35,
and the next job's true put was dropped. Every job exited well.

**Cause.** Any `between` reader made the closing put due, and its repeat was allowed to differ.

**Fix.** By [the rule for puts ahead](../a-cut-holds-the-puts-it-needs.md), it is due only if a reader needs it. If one
does, a closing put for a later time is refused.

**Cost.** Such a chain needs another `--for`, or a lag.

**Test.** `test_every_read_of_a_chain_has_the_values_of_its_own_time`, in `tests/runs/test_closing_puts.py`.
