# A regional viewer that gained an input ended the job

`user/07`

**Found by** an independent tester (a model) who worked as a user would.

**How it showed.** Its join was refused for another grid.

**Cause.** It chose its map anew from today's inputs, but a component's grid is fixed by its first join.

**Fix.** `Consumer.grids` asks for the stored grid's digest. If today's choice differs, it goes through the maps that
earlier inputs could have given.

**Cost.** One more question to the coordinator at the start. The new input is shown on the old map.

**Test.** `tests/apps/test_gained_inputs.py`, `test_a_second_input_is_read_on_the_grid_of_the_first`.

**Left.** If the edit also removes the only model that the map was made for, it cannot be made again, and the join is
still refused. `--grid` and `--region` give it.
