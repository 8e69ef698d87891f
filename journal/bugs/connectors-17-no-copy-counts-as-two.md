# With both holders silent, no rank was said to lack a copy

`connectors/17`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** `gridlink_ranks_lacking_copy` was 0.

**Cause.** A rank on which no holder reports is `absent`, and those were not counted.

**Fix.** Status gives such a rank the life that the coordinator knows, and the overview counts a rank that has a life
and no holder. Its state is still given as `absent`.

**Cost.** None.

**Test.** `tests/runs/test_status_is_truthful.py`, `test_a_rank_whose_holders_are_both_frozen_lacks_a_copy`.
