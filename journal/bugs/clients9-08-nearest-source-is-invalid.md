# `nearest` is missing above valid cells

`clients9/08`, open.

**Found by** an independent tester (a model) of the clients.

**How it shows.** With `nearest` or `bilinear`, a cell is missing if the source at its centre is invalid in that put, though 8 of the 9 under it are valid.

**Cause.** These methods choose their sources once, from the masks. The manual promised that a cell is missing only if nothing valid lies under it, which holds for the conservative ones.

**Weighed, and not built.** Tiny weights for all other sources under the cell would give it a value. But they would spread an unmasked NaN, change the last bits, and blend classes, for which
`nearest` is chosen. A choice at each step needs a new kernel, and cells that saved steps lack. The cell is flagged, and only where a producer marked its source invalid.

**Test.** An expected failure in tests/known_issues/test_masks.py.
