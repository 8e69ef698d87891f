# Another run's carryover was served

`experiments/13`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** A file from another member of an ensemble gave its values, with no error.

**Cause.** Nothing in a carryover named its run.

**Fix.** The manifest has the digest of each component's carryover, which has those of its ranks' files. Carryovers that 0.4.0
wrote have none, and are checked as before.

**Cost.** Two optional fields.

**Test.** `test_the_carryover_of_another_member_of_an_ensemble_is_not_served` in tests/runs/test_files_of_an_edit.py.
