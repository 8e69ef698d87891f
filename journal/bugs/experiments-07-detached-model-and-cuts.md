# `rewind` ignored the checkpoints of a detached model

`experiments/07`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** It chose a time that the model had not reached, and the next job rewound for ever.

**Cause.** `ClusterMetadata.cuts` left out every detached component, though one with outputs goes on putting.

**Fix.** Such a component counts. Cuts past its checkpoint, which 0.4.0 may have written into its record, do not.

**Cost.** A detached model that lags holds back the run's cuts.

**Test.** `test_a_cut_suits_a_detached_model_that_still_puts` in tests/runs/test_edits_and_cuts.py.
