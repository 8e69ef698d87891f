# A job that an array's task had submitted asked about the wrong job

`specs/12`

**Found by** an independent tester (a model) of Gridlink's assumptions about the systems that it runs on.

**How it showed.** `squeue --jobs=1_0` failed, and no step was made.

**Cause.** `SLURM_ARRAY_JOB_ID` and `SLURM_ARRAY_TASK_ID` are inherited through `sbatch`.

**Fix.** They are used only if the array's id is this job's own, the one case in which that id is ambiguous.

**Cost.** None.

**Test.** `test_squeue_is_asked_about_this_job_alone` in `tests/launch/test_slurm_needs_evidence.py`.
