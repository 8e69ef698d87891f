# An edit relabelled a store's earlier records

`archive/05`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** Old records got the new field's depths and standard name.

**Cause.** Axes were named by their length alone, and the store compared only some labels.

**Fix.** An axis keeps the name under which it was first archived, in `levels.json`, and a new axis gets the next free one. A store compares every
label of its fields, its levels and its areas with each new record's. If any differs, the input goes on in the next store, `sea.2.zarr`.

**Cost.** Whoever reads `sea.zarr` must know of the second store. A warning names it.

**Test.** `test_a_field_on_other_depths_leaves_the_stored_ones` in tests/apps/test_archive_keeps_its_meaning.py.
