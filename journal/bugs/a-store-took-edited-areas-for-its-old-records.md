# A Zarr store took edited areas for its old records

**Found by** reading the code, and shown with two jobs.

**How it showed.** After an edit of `areas`, the second job went on in the same store, with its own `cell_area`.

**Cause.** Each job writes the store's grid, and a store has it only once.

**Fix.** The archiver refuses that folder before it writes, as for other units, and the run keeps its reads. The stored areas show which
setting they had, so an edit that changes no area passes. Areas for each record would double a store of one field.

**Test.** `tests/apps/test_archive_of_a_moving_coast.py`.
