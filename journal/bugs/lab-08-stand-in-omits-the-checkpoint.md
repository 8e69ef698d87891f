# A stand-in omitted its job's checkpoint

`lab/08`

**Found by** an independent tester (a model) of a lab's workflows.

**How it showed.** With `--until` at the last put, the job exited with 1.

**Cause.** All calls ended at the last put.

**Fix.** Checkpoints and gets go on until the first unmade put is needed, or the run ends.

**Cost.** None to speak of.

**Test.** tests/bindings/test_stand_in_in_a_chain.py.
