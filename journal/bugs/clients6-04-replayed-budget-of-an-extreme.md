# A replay's budget of an extreme was too small

`clients6/04`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With cells that were valid for half a window, `received` was half the run's.

**Cause.** The fix of `clients1/08` counts by other shares than the fractions, and only those were recorded.

**Fix.** The shares are a track of their own. Recording each rank's total was rejected, since it cannot be split among other ranks.

**Cost.** Such an input takes twice the space.

**Test.** `tests/runs/test_recording_of_own_corners.py`.
