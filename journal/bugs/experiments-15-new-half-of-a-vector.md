# Adding `v` spoiled `u` in frames from before the edit

`experiments/15`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** The old window's `u` was 70 to 78 for 80, and a lagged field was missing everywhere.

**Cause.** The old `u` was served under today's name, and so was turned together with a `v` that those steps lack. Fields of
different versions were paired in the same way.

**Fix.** An old field shares today's name only if its partner does too, and an output's `vectors` pair fields only within one
version. A field whose partner was not yet put stays a scalar in its version.

**Cost.** The old field is regridded once more, until a later edit drops its version.

**Test.** `test_a_window_from_before_an_edit_keeps_its_half_of_a_vector` and the next in tests/runs/test_edits_keep_every_read.py.
The first fix made the planner refuse the lone old field on turned grids, which is why it is marked as a scalar.
