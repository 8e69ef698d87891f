# A healthy Slurm job ended for a node that was back

`jobs21/08`

**Found by** an independent tester (a model) of supervised jobs and Slurm. In 0.6.0 the same faults lost steps.

**How it showed.** Both holders crashed, and took 3 s to restart. Their brokers were moved and steps went on, but after
`lost` the job gave 75.

**Cause.** A node whose brokers had moved without its ranks stayed lost for good.

**Fix.** It is back once it has started another broker.

**Cost.** None.

**Test.** `test_a_node_whose_broker_has_moved_is_lost_only_until_it_starts_another`, in
`tests/launch/test_closes_and_crashes.py`.
