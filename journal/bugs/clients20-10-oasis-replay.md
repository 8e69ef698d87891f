# Replaying an OASIS model blamed its namcouple

`clients20/10`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `gridlink replay` failed with "no model defines A_SST as a field to get".

**Cause.** The library knew of no replay, and planned a run with one model.

**Fix.** The replay is refused by name, in `oasis_init_comp`. At first that was in `oasis_enddef`, by when a model may have spent minutes, and
overwritten its output. The message says how to run the model alone: under `gridlink run`, beside stand-ins.

A replay would be a new feature. The recording holds the gets as they arrive, before the model's own stages, and has neither its role nor its maps,
which the job makes from all models' definitions. Recording is not refused, since that would end jobs that run today.

**Cost.** None.

**Test.** `test_a_replay_is_refused` in tests/oasis/test_habits_of_models.py, which was seen to fail on the later refusal, and for the remedy the last of
tests/oasis/test_as_a_run.py. tests/known_issues/test_replays_and_totals.py still shows the lack of the feature.
