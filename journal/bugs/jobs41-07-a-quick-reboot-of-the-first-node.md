# A quick reboot of the first node leaves the job idle (open)

`jobs41/07`

**Found by** an independent tester (a model) of the fixes to jobs, from another's lead.

**How it shows.** With `ReturnToService=2`, the first node reboots within the job's first 20 s or so. The job stays RUNNING with no script, and is not requeued.

**Cause.** Slurm does not miss so young a script. The witnesses take a refused connection for a live node.

**Not tried.** To count a refusal as silence would also requeue a job whose script goes on after its `gridlink run` was killed. The node's boot id would tell
the two apart, but nothing on that node is left to give it.

**Test.** `tests/known_issues/test_quick_reboots_under_slurm.py`.
