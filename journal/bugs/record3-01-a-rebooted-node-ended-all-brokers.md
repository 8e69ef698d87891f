# A node that rebooted ended every broker of a Slurm job

`record3/01`

**Found by** an independent tester (a model) who checked records of runs under Slurm.

**How it showed.** With `ReturnToService=2`, even an idle spare that crashed and came back ten seconds later ended the job with 75. Under
`recover = "together"`, the puts since the last cut went with it.

**Cause.** All brokers were tasks of one step. `--no-kill` covers a node that Slurm has set down. When a connection to a node is reset, or the
node no longer has the step, srun aborts the whole step all the same. The tests' lost nodes never came back.

**Fix.** Each node's brokers have their own step. So that the first node does not run a thousand sruns, there are at most 128 beside its own,
and in a larger job neighbours share one. A shard's far copy is half-way round the ring, so neighbours seldom hold both.

When all the brokers of a shared step are missing, each of its nodes gets a step of its own, and 20 s or half of `lost` before a spare takes
its place. Only the layout of such a job is tested at its true size. Shared steps are run on six nodes.

**What failed.** At first the rebooted node started its broker too, though its fabric was still down. That broker's lock kept every heir from a
shard's last copy. A node now starts its broker again only if it can reach the first.

**Cost.** Up to 129 sruns on the first node, where there was one. In a job of over 129 nodes, a whole lost rack is replaced up to 20 s later.
Nothing on a put or get. The start of a large job was not timed.

**Test.** `test_a_node_that_reboots_ends_no_other_node_s_broker` and `test_the_brokers_of_an_aborted_step_start_again_in_place`,
in tests/launch/test_slurm_losses.py.
