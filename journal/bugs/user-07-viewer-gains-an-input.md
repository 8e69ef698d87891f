# A regional viewer that gained an input ended the job

`user/07`

**Found by** an independent tester (a model) who worked as a user would.

**How it showed.** Its join was refused for another grid.

**Cause.** It chose its map anew from today's inputs, but a component's grid is fixed by its first join.

**Fix.** `Consumer.grids` asks for the stored grid's digest. If today's choice differs, it takes the edges of its stored
cells. A first fix went through the maps that earlier inputs could have given, and failed once the edit had removed their model.

**Cost.** One more question to the coordinator at the start. The new input is shown on the old map.

**Test.** `tests/apps/test_gained_inputs.py`, `test_a_second_input_is_read_on_the_grid_of_the_first`.
