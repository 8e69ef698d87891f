# A poll was held by a rank that it did not need

`record/03`

**Found by** an independent tester (a model).

**How it showed.** Short gets never returned a saved step while another producer rank of the same shard was late.

**Cause.** A read was hastened only when one ticket had waited for two ticks.

**Fix.** Near remembers the read that was asked for (`Asked`), and hastens it by rank and time, also between polls. See
[the design](../polls.md).

**Cost.** None.

**Test.** `tests/runs/test_polling.py`, `test_a_poll_is_not_held_by_a_late_rank_that_it_does_not_need`.
