# A merge's parts change over at different reads

`changeover/09`

**Found by** an independent tester (a model) of upgrades.

**How it showed.** After a power cut, one or two merged reads had one part by the old weights and another by the new. They differed from both
releases' by up to 0.003, in values of about 100.

**Cause.** A rank then counts as having read all that a part's producers had put, and that depends on the part's lag.

**Fixed.** The coordinator waits for all parts' reports, and stores one read for them all. A part that cannot be planned never reports, so
its error also fails the gets that wait in the other parts, and the next get has it planned again.

**Test.** `test_a_merges_parts_change_over_at_one_read` and the next, in `tests/runs/test_weights_of_0_5_0.py`.
