# A gain stranded an input that 0.4.0 had planned

`tools4/07`

**Found by** an independent tester (a model) of the fixes for stored runs and edits.

**How it showed.** A budget over edges past a full turn went on after the upgrade (`last3/01`), until two fields became a vector.
Then every get raised `ConfigError`, and the gain could not be undone.

**Cause.** The input was excused only if 0.4.0's plan had the name that its fields' meanings give today.

**Fix.** Any plan of 0.4.0 for that input excuses it, in the broker and at an edit.

**Cost.** None. Its readers warn as before.

**Test.** `test_edges_past_a_turn_go_on_after_a_gain` in `tests/runs/test_what_0_4_0_began_goes_on.py`.
