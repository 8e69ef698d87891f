# A producer's failed plan of a budget stood until the next epoch

**Found by** reading the code.

**How it showed.** After one passing failure, such as a lack of memory, every get of that input failed with it.

**Fix.** A failure refuses only the pulls that waited for it. The next pull plans again, as for `conserve`.

**Test.** `tests/simulator/test_planning_goes_wrong.py`.
