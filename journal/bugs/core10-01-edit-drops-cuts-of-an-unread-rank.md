# Any edit drops the cuts that an unread rank lacks

`core10/01`

**Found by** an independent tester (a model) of the last fixes to the core.

**How it showed.** A producer rank that nobody read had run over six cuts ahead. The run could be rewound, but no longer after an edit of `delivery`.

**Cause.** A carryover has only the cuts that every producer rank kept, since the next ranks may have other cells.

**Fix.** A rank that no plan needs gets an empty copy for each cut that it lacks (`fill_unread_cuts`), and its cells are invalid in the
carryover. That alone would give wrong values after a later edit of `weights`, so the copy is marked `partial`. An edit that needs more
cells drops such a cut. A rewind to it sets the feed's `whole_from`, so that the edit is refused until those reads are made.

`whole_from` could not be the mark itself: a copy that has it serves no rewind. Leaving the cut out only at the new ranks with those
cells would let a rewind that comes before their join lose lagged reads.

**Cost.** One flag in each copy. After a rewind to such a cut, a later cut that needs the same puts is not kept.

**Tests.** `tests/runs/test_cuts_that_an_unread_rank_lacks.py`.
