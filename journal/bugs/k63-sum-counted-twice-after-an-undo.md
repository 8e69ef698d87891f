# A retimed sum was counted again after a rewind

`K63`

**Found by** an independent reader (a model) of the journal and the warnings in the source.

**How it showed.** A consumer without checkpoints got the window (0, 50), and after a rewind and an undo (0, 70).

**Cause.** The earlier state still had that total, as the beginning of an open window.

**Fix.** A saved total is taken whole by one read, so nothing need be taken apart. If it has been read, it is dropped, and
the window begins at the cut. If it only may have been, no put is added to it.

**Cost.** None.

**Test.** `test_a_sum_that_was_read_under_other_times_counts_once_after_a_rewind` in
tests/runs/test_reads_that_an_edit_owes.py.
