# Ctrl-C during the start did no `down`

`user/06`

**Found by** an independent tester (a model) of everyday use.

**How it showed.** The next edit or branch was refused: "its last job did not end with `gridlink down`".

**Cause.** The coordinator had reopened the shards, and the brokers were ended one by one.

**Fix.** An interrupted start ends with `down`, also under Slurm. A start that fails does not, since its brokers may
have the wrong disks or records.

**Cost.** Such a Ctrl-C takes as long as `down`.

**Test.** `test_an_interrupted_start_leaves_the_run_ready_for_an_edit` in `tests/launch/test_down_needs_evidence.py`.
