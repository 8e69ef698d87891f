# The mean that is open at a gain of vectors depends on the ranks

`tools4/10`, open

**Found by** an independent tester (a model) of the fixes for stored runs and edits.

**How it showed.** In the one window that was open at the gain, a cell's `v` was 15 with one producer rank, and 13.3 with two.
One is its mean as a scalar, and the other as half of a vector. It needs components that are invalid at different puts.

**Cause.** The fix of `tools1/12` decides for a rank's whole piece whether the pair ends the window apart.

**Tried.** A choice for each cell has only its counts to go by, and that fix has already failed on equal counts of different puts.
Ending that window apart on every rank would be right, but nothing says which window it is: a total does not record that it
began as a vector, and a gain has no time. Storing either changes a stored format, and was not tried.

**Test.** `tests/known_issues/test_gained_vectors.py`, expected to fail.
