# Each job of a chain began with the day before's flux

`cuts/17`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** A model got the sea at t, and then put its flux at t. Its closing put had no such get, so it carried
the last flux, and the next job's true put was dropped.

**Cause.** The output was put ahead, though its `"hold"` reader needed no such put.

**Fix.** By [the rule for puts ahead](../a-cut-holds-the-puts-it-needs.md), that put is no longer due. With a reader
that looks ahead, the first put that follows such a get is refused.

**Cost.** With such a reader, a model whose put does not depend on the get is refused too. It must swap the two calls.

**Test.** `test_every_read_of_a_chain_has_the_values_of_its_own_time`, in `tests/runs/test_closing_puts.py`.
