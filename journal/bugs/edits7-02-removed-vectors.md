# Removing an input's `vectors` changed reads that had been made

`edits7/02`

**Found by** an independent tester (a model) of edits.

**How it showed.** A restarted model got other values, and its replay failed. Or one read was turned on only some ranks.

**Cause.** An earlier version was dropped if its fields were today's, whatever its vectors.

**Fix.** It is kept if it has a vector that is gone, whose components are served under names of their own. A pair that is gained
in the place of another, as when the two are swapped, is not put into that version.

**Cost.** None.

**Test.** `tests/runs/test_what_an_edit_leaves_to_the_past.py`.
