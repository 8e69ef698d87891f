# A component that died with its node counted as finished

`launch/11`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** Slurm was told of a lost node before Gridlink noticed. `run` printed "All components finished" with
three steps unmade.

**Cause.** `srun` exits with 0 if all its tasks were on a failed node, and the supervisor went by that alone.

**Fix.** After any exit with 0, the supervisor asks `squeue` for the job's nodes. The task still counts as running on
its nodes until then, so a spare takes over, or the job ends with 75.

**Cost.** One `squeue` for each component's end.

**Test.** `test_a_component_that_ends_with_its_node_has_not_finished` in `tests/launch/test_slurm_needs_evidence.py`.
