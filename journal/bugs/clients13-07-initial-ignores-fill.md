# A read from an `initial` file ignores `fill`

`clients13/07`, open.

**Found by** an independent tester (a model) of the clients.

**How it shows.** With `fill = 0` and a file that has values only where the source has, other cells are missing in the first read, and 0 in later ones.

**Cause.** `fill` is for cells that no source covers, and not for invalid ones. The file marks both alike, and is read before the producer has joined.

**Built, and not kept.** Filling every unmasked cell that the file lacks passed the bug's test. But a file that is a saved read is right today, and its invalid cell then came back filled, while the next read had it missing.

**Not built.** `coverage` could tell the two apart. But it waits for the producer's ranks to join, which such a get does not, and it does not name the source that `"nearest"` needs.

**Test.** An expected failure in `tests/known_issues/test_masks.py`.
