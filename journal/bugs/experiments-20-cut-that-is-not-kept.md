# `rewind` accepted a cut whose lagged steps were not kept

`experiments/20`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** Right after a consumer gained checkpoints, the run was rewound, and could not go on.

**Cause.** Cuts were judged by the old run file, and the steps were in carryovers, where `rewind` does not look.

**Fix.** The edit judges each cut by the new run file, on an outline of each carryover, and drops those that it cannot serve.

**Cost.** None.

**Test.** `test_a_cut_whose_lagged_steps_a_new_restart_would_need_is_dropped_at_once` in tests/runs/test_edits_and_cuts.py.
