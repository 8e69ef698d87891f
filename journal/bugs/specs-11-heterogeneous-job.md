# In a heterogeneous job, sound nodes passed for lost

`specs/11`

**Found by** an independent tester (a model) of Gridlink's assumptions about the systems that it runs on.

**How it showed.** Each job exited with 75 before its first step, and the chain never ended.

**Cause.** `squeue` prints a line for each component, sorted by partition, and the first was taken for this one's.

**Fix.** It is asked to sort by id, which puts this component first. The questions about GPUs and requeueing read only
that line too.

**Cost.** None.

**Test.** `test_squeue_is_asked_about_this_job_alone` in `tests/launch/test_slurm_needs_evidence.py`.
