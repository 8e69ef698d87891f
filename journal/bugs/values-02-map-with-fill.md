# With a map, the nearest source depended on the decomposition

`values/02`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** On six ranks, `fill = "nearest"` took far cells, or left cells missing.

**Cause.** The shard asked only for the sources that its rows of the map link, and sought the nearest among those.

**Fix.** It asks for those and for all within reach of a fill.

**Cost.** More source cells in planning, for such inputs only.

**Test.** `tests/plan/test_maps_keep_their_word.py`, against a search of all sources.
