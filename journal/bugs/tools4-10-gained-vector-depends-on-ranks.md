# The mean that is open at a gain of vectors depends on the ranks

`tools4/10`

**Found by** an independent tester (a model) of the fixes for stored runs and edits.

**How it showed.** In the one window that was open at the gain, a cell's `v` was 15 with one producer rank, and 13.3 with two.
One is its mean as a scalar, and the other as half of a vector. It needs components that are invalid at different puts.

**Cause.** The fix of `tools1/12` decides for a rank's whole piece whether the pair ends the window apart.

**Fix.** When a shard or a carryover meets a coupling with a new vector, the feed notes the first read whose window holds no
saved put. Earlier windows end with each component by itself, in every cell. A rewind moves that read back to the cut.

**What failed.** A choice for each cell has only its counts to go by, and those can be equal for different puts. A refusal
cannot be made without a shared folder, and runs of 0.3.0 need the gain to go on.

**Cost.** One optional field in a feed, and in a carryover. If the ranks stopped on either side of a window's first put, those
that had not made it add that window up as a vector's.

**Test.** `tests/runs/test_vectors_gained_in_a_window.py`.
