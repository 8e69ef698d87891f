# A shard that 0.4.0 never planned takes today's weights alone

`stored/03`

**Found by** a developer (a model), reading the fixes for upgrades.

**How it showed.** A job of 0.4.0 ended when one rank had made a read, and the other's shard was still planning. The first had
got 25.71, and after the upgrade the second got 26. To stop there, 0.4.0 was patched not to store that plan.

**Cause.** There are no old weights for that shard to keep.

**Fix.** Not fixed. It would need the code of 0.4.0's wrong weights, or refuse a stored run for the sake of them. The ranks of
that shard get the right values.

**Cost.** None.

**Test.** `tests/known_issues/test_gains_and_upgrades.py`, which is expected to fail.
