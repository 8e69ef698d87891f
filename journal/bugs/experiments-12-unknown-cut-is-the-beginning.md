# A run of 0.3.0 was rewound to t=0

`experiments/12`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** Its first job with `replay = "rewind"` forgot everything, though all models had a recent checkpoint.

**Cause.** 0.3.0 recorded only the last checkpoints, so no cut was known, and `choose_cut` took that for a run that had had none.

**Fix.** Without `--to`, the beginning is chosen only while some component has yet to reach the first possible cut. Otherwise the
run stops with an error, and keeps its steps.

**Cost.** That job fails, and needs `replay = "keep-first"` until the next cut.

**Test.** `test_a_run_whose_cuts_are_not_known_goes_to_its_beginning_only_when_told` in tests/runs/test_edits_and_cuts.py.
