# A read from an `initial` file ignores `fill`

`clients13/07`

**Found by** an independent tester (a model) of the clients.

**How it shows.** With `fill = 0` and a file that has values only where the source has, other cells are missing in the first read, and 0 in later ones.

**Cause.** `fill` is for cells that no source covers, and not for invalid ones. The file marks both alike, and is read before the producer has joined.

**Built, and not kept.** Filling every unmasked cell that the file lacks passed the bug's test. But a file that is a saved read is right today, and its invalid cell then came back filled, while the next read had it missing.

**Rejected.** `link.coverage` tells the two apart only for conservative weights. With `nearest`, `bilinear`, a map or `strays`, other cells have no source.

**Fix.** If the file lacks cells of a field with `fill`, the rank asks its near holder for the cover of the input's own plan, and fills where that is none. `"nearest"` takes the nearest cell of the whole
grid that the file has at any level, so the decomposition does not matter. A vector is turned to the new cell's axes.

**Cost.** Such a get waits until both components have joined. With `"nearest"`, a rank that has cells to fill reads the whole record, and with own corners fetches all ranks' cells.
Where the nearest source is invalid, later reads are missing, but this one takes the next cell.

**Tests.** `tests/runs/test_initial_fill.py`, and `tests/runs/test_invalid_and_unowned_cells.py`.
