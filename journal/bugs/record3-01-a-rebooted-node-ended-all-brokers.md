# A node that rebooted ended every broker of a Slurm job

`record3/01`

**Found by** an independent tester (a model) who checked records of runs under Slurm.

**How it showed.** With `ReturnToService=2`, even an idle spare that crashed and came back ten seconds later ended the job with 75. Under
`recover = "together"`, the puts since the last cut went with it.

**Cause.** All brokers were tasks of one step. `--no-kill` covers a node that Slurm has set down. When a connection to a node is reset, or the
node no longer has the step, srun aborts the whole step all the same. The tests' lost nodes never came back.

**Fix.** Each node's brokers have their own step. So that the first node does not run a thousand sruns, there are at most 128 beside its own,
and in a larger job neighbours share one. A shard's far copy is half-way round the ring, so neighbours seldom hold both.

**What is left.** In a job of over 129 nodes, a reboot loses the brokers of its whole step, and their nodes count as lost. Starting those
brokers again in place was not built. Only the layout of such a job is tested at that size; shared steps were run once, on six nodes.

**Cost.** Up to 129 sruns on the first node, where there was one. Nothing on a put or get. The start of a large job was not timed.

**Test.** `test_a_node_that_reboots_ends_no_other_node_s_broker`, in tests/launch/test_slurm_losses.py.
