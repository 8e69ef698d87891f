# Replaying an OASIS model blamed its namcouple

`clients20/10`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `gridlink replay` failed with "no model defines A_SST as a field to get".

**Cause.** The library knew of no replay, and planned a run with one model.

**Fix.** The replay is refused by name. To support it, a recording would need the model's role and maps, which is a new
feature.

**Cost.** None.

**Test.** `test_a_replay_is_refused`, in `tests/oasis/test_habits_of_models.py`.

**What is left.** The replay itself is open, and no fix was tried. tests/known_issues/test_replays_and_totals.py shows it.
