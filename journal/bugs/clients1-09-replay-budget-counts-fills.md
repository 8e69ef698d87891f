# A replay's budget counted the cells that hold a fill number

`clients1/09`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `received` differed from the run's.

**Cause.** The run works it out before it fills, and the replay did so afterwards.

**Fix.** The replay masks those cells again, for the budget alone.

**Cost.** None.

**Test.** `tests/runs/test_recording_is_faithful.py`,
`test_cells_that_hold_the_fill_number_are_no_part_of_a_replays_budget`.
