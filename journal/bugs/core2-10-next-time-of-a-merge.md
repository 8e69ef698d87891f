# Asking `next_time` spoiled a merge's replay

`core2/10`

**Found by** an independent tester (a model) of the fixes to the core.

**How it showed.** After an interrupted merged get at `restart_time`, `next_time` made it impossible to repeat.

**Cause.** It moved the part that had read up to the other part, which still stood at the earlier life's cursor.

**Fix.** Once a part has read in this life, the merge goes by that part.

**Cost.** None.

**Test.** `tests/runs/test_where_an_input_begins.py`,
`test_next_time_does_not_spoil_a_merge_s_replay_whose_first_get_has_begun`.
