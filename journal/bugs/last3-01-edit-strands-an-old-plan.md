# An edit stranded a run that had gone on with its plan of 0.4.0

`last3/01`

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** With edges past 360 degrees and a budget, every get was refused after any edit.

**Cause.** Only a shard that had the old plan was spared the refusal, and an edit begins the shards without plans.

**Fix.** The edit notes in the component's record which inputs 0.4.0 had planned. Those are planned anew without the two
refusals that 0.4.0 lacked: edges past a turn, and an extensive field through a map that does not conserve. The second had
stranded such a run even without an edit. Each rank warns of the refusal at its first get.

**Cost.** Their totals stay as far off as they were. Another map file is checked in full.

**Test.** tests/runs/test_what_0_4_0_began_goes_on.py, and tests/plan/test_excused_refusals.py for the map.
