# A guest that died inside `attach` held the producers for `stalled`

`record/02`

**Found by** an independent tester (a model) of the record of clients' calls.

**How it showed.** The run stood still for 15 minutes.

**Cause.** It counted as a rank that has not joined yet.

**Fix.** A guest none of whose ranks is at work is given `lost` to join.

**Cost.** None.

**Test.** `tests/runs/test_waits_on_fresh_evidence.py`, `test_a_guest_that_dies_as_it_attaches_is_dropped_after_lost`.
