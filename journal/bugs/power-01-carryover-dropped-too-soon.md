# `down` deleted the only copy of carried steps

`power/01`

**Found by** an independent tester (a model) of power cuts.

**How it showed.** After an edit, the power failed while a model joined. `up` and `down` then removed its carryover, and it began
again at t=0.

**Cause.** `drop_taken` took a sealed registration for proof that the joins were on disk. The seal is recorded before they are
synced.

**Fix.** It opens the shards as `down` left them, and removes a carryover only if they have every rank.

**Cost.** The first `down` after an edit reads the kept steps once more.

**Test.** `test_a_join_that_a_power_cut_undid_leaves_its_carryover` in tests/runs/test_edits_keep_every_read.py. A first version,
with both copies in memory, passed without the fix. It now puts back the disks as they were before the join.
