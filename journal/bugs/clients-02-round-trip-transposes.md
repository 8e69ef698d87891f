# A field that went through `to_xarray()` and back was transposed

`clients/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A model that joined with its cells as (column, row) had each square tile mirrored.

**Cause.** `to_xarray` called any two dimensions (y, x), and the put believed those names.

**Fix.** One function, `tile_of`, says which way a rank's cells run, both for `to_xarray` and for a put. Names that
contradict a part's shape are refused, since a square part would be transposed by them.

**Cost.** Such a model's Datasets now have the dimensions (x, y).

**Test.** `tests/bindings/test_dataset_round_trip.py`.
