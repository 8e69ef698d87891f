# A model that took over from a stand-in was treated as one

`user/05`

**Found by** an independent tester (a model) of whole experiments, run as a user would.

**How it showed.** An edit let it replay other values in silence.

**Cause.** Nothing cleared `timeless` in the component's record.

**Fix.** Rank 0's join clears the role, and the stand-in declares it again.

**Cost.** A stand-in that dies between its join and that declaration is known only by its command until it starts again.

**Test.** `test_a_model_that_takes_over_from_a_stand_in_is_a_model` in tests/runs/test_edits_and_cuts.py.
