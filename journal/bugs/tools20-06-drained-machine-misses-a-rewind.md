# A drained machine exited with 0 after a rewind

`tools20/06`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Its archive kept the abandoned days, and the other commands never ended.

**Cause.** It heard of rewinds only from its own broker, which had left, and the coordinator accepted the exit of an
abandoned life.

**Fix.** [`record2/01`'s](record2-01-late-exit-after-a-rewind.md). The drained machine's supervisor thus learns of the
rewind, and starts its ranks again.

**Cost.** None.

**Test.** `test_a_rewind_overlooks_no_machine_without_a_broker`, in `tests/launch/test_shares_and_rewinds.py`.
