# The budget of a maximum reported a loss

`clients1/08`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** With a field that was invalid in one of two puts, `sent` was twice `received`.

**Cause.** An extreme is weighted by the area that was valid at any put, but `received` used the fraction, which is the
share of the puts.

**Fix.** An extreme with a budget is finished by the consumer, which can then count the area that was valid at any put.
Its values and fractions keep their bits.

**Cost.** Such an input's source cells travel unsummed, and a read with invalid cells is summed twice.

**Test.** `tests/runs/test_budgets_close.py`.
