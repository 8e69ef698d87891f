# A lost node with no spare gave 1, not 75

`launch/06`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** A partner without checkpoints died of `PeerLost` first, and that ended the chain. On two nodes, the
stop's `NotSaved` did.

**Cause.** The supervisor did not ask about nodes before it failed, and let an error of the stop replace its status.

**Fix.** A failure while a node is missing gives 75. Then a stop with one copy is a warning, since the lost node's disk
is in the shared folder.

**Cost.** A real crash that coincides with a lost node costs one more job.

**Test.** `test_a_crash_while_a_node_is_missing_leaves_the_run_to_the_next_job` in
`tests/launch/test_slurm_needs_evidence.py`.

**Guarded.** A cancelled job also gives back its nodes, and must not submit itself again. So nodes count as lost only
while the job is running.

**Of the same kind.** No spare is offered a node that may have a shard's only copy, so the loss of both holders went
unheard. At a crash the launcher now also asks which nodes' brokers are down
(`test_the_loss_of_both_holders_leaves_the_run_to_the_next_job`). And one killed task of the brokers' step ended all of
them, though a spare was free. Only the first node's does now (`test_a_spare_takes_over_a_node_whose_tasks_were_killed`).
