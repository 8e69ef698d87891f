# Under Slurm, a drained node passed for a lost one

`tools4/08`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `gridlink drain`, one crash of a rank ended the job with 75, for a lost node that was sound.

**Cause.** The check for a node whose broker stays down counted a drained broker too.

**Fix.** The status says which brokers were drained, and their nodes count as up.

**Cost.** If such a node then dies, the job learns of it only from Slurm or from its ranks' waits.

**Test.** `tests/launch/test_slurm_needs_evidence.py`, `test_a_node_whose_broker_was_drained_is_not_lost`.
