# A quick reboot of the first node left the job idle

`jobs41/07`

**Found by** an independent tester (a model) of the fixes to jobs, from another's lead.

**How it showed.** With `ReturnToService=2`, the first node rebooted within the job's first 20 s or so. The job stayed RUNNING with no script, and was not requeued.

**Cause.** Slurm does not miss so young a script. The witnesses took a refused connection for a live node.

**Fix.** `sstat` asks the node's own slurmd, which lists the batch step only while that lives. A witness requeues the job if, for `timeouts.lost`, the run has neither a
supervisor nor been stopped, slurmd answers and lists no script, and the job is then still running. Slurm's manual says that `sstat` needs a `jobacct_gather` plugin. Slurm 22.05
lists the step without one, but a witness trusts an empty list only if it saw the script listed at its own start. At first it also trusted an `sstat` that had failed (`cuts51/01`).

**Not chosen.** To count a refusal as silence would also requeue a job whose script goes on after its `gridlink run` was killed.

**Cost.** Up to three calls of `sstat` for each job. After a `gridlink run` was killed, each witness calls it and `sinfo` every 2 s, for three minutes.

**Still open.** A reboot before the witnesses have started, or on a site whose `sstat` lists no script or always prints a complaint. Only Slurm 22.05 was tried, and the reboot was the death of all the
node's processes but slurmd.

**Test.** In tests/launch/test_slurm_first_node.py, `test_so_does_a_quick_reboot_which_leaves_only_slurmd`, which I saw fail without the fix, and
`test_a_script_goes_on_though_its_run_was_killed`.
