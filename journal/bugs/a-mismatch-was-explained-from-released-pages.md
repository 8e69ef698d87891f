# A replay that differed raised `ValueError`

**Found by** the simulator: seed 7310090, with `--harsh --varied`. No release had it.

**How it showed.** A put that should have raised `ReplayMismatch` raised `ValueError`.

**Cause.** The error names the fields that differ, from a view of the put's slot. Ranks had just begun to release the pages
of answered slots, so that view could be all zeros.

**Fix.** The rank copies a piece that differs, as its answer comes.

**Cost.** One copy for each replay that differs.

**Test.** `tests/runs/test_explained_mismatch.py`.
