# A merge of directions could point the opposite way

`values41/02`

**Found by** an independent tester (a model) of the fixes to directions, merged shares and CDO's history.

**How it showed.** Sea cells of 80 and 280 with a land cell of 180 gave 0. From one producer they gave 180.

**Cause.** The merge made a unit vector of each part's mean, and so dropped its length.

**Fix.** Each part hands the merge its components' means.

**Cost.** None measured. An input keeps its last frame's components.

**Test.** `test_a_part_whose_sources_disagree_counts_for_less`, in tests/runs/test_directions.py. Seen to fail without the
fix.
