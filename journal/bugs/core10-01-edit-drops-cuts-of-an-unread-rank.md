# Any edit drops the cuts that an unread rank lacks

`core10/01`

**Found by** an independent tester (a model) of the last fixes to the core.

**How it showed.** A producer rank that nobody read had run over six cuts ahead. The run could be rewound, but no longer after an edit of `delivery`.

**Cause.** A carryover has only the cuts that every producer rank kept, since the next ranks may have other cells.

**Fix.** Not fixed. Two ways were worked out on paper, and not built. Filling that rank's cells in as invalid would give wrong values after a later edit of
`weights`, as a cut's copy has no mark for some of its cells. Leaving the cut out only at new ranks with those cells would let a rewind that comes
before their join lose lagged reads, where today it is refused.

**Cost.** None.

**Test.** `tests/known_issues/test_gains_and_upgrades.py`, which is expected to fail.
