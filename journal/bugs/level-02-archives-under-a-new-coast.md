# Three kinds of archive did not follow `--remask`

**Found by** an independent tester (a model) of edits.

**How it showed.**

1. Where ranks leave out land, a Zarr store gave newly wet cells no coordinates and an area of 0, so area means silently lacked them.
2. On a grid of polygons, a `--region` changed its shape with the coast, and the job failed.
3. An archive that began under a new mask was refused once that edit was undone.

**Cause.** The store wrote its grid once. The region enclosed only unmasked cells. Notes of changed masks were followed only backwards.

**Fix.** Each job writes the store's grid, but for the cells that only earlier jobs knew. A region has its land too, unless no rank
told of it. The notes count both ways.

**Test.** `tests/apps/test_archive_of_a_moving_coast.py`.
