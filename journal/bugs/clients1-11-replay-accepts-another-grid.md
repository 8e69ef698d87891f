# A replay accepted another grid, if each rank knew only its own cells

`clients1/11`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Each cell had the value of the far side of the Earth.

**Cause.** Such a grid's digest is of its shape alone.

**Fix.** The `.cells` file then holds the cells themselves, and a replay compares those that it shares. Recordings by
0.4.0 lack them, and cannot be checked.

**Cost.** Their corners, once for each input and rank.

**Test.** `tests/runs/test_recording_is_faithful.py`,
`test_a_grid_of_which_each_rank_knows_its_own_cells_must_be_the_same`.
