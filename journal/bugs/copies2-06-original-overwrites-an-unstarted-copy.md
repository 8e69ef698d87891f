# One seed on the original's folder destroyed a copy that had yet to start

`copies2/06`

**Found by** an independent tester (a model) of the fixes to copies and the launcher.

**How it showed.** The mixed start served in silence. The copy then had the original's `run_id` and later steps.

**Cause.** An unstarted copy met the original's seed in the roll call, whose higher revision won. One disk with the
recorded identity then outvoted two copies. If both copies enlisted first, the original was harmed instead: in the test
on the old code, its seed was refused as foreign after its etcd member had run with the copy's and been written to, so
it took the copy's identity.

**Fix.** In the roll call an unstarted copy names the runs that it was copied from, and is a stranger to their seeds, so
no raft traffic passes either way. Two such seeds also do without a third that is stamped, which may be another copy's.
Two copies among the seeds make a new run, whose coordinator refuses the odd disk.

**Cost.** If one seed's folder alone was replaced by a copy, it has no vote until the other two have admitted it, so
they must both be there, and start after 10 s. If two were, the run counts as a copy, and the remaining folders must be
copied too.

**Test.** `test_one_seed_on_the_original_s_folder_in_a_copy_s_first_job_harms_neither_run`, which also checks that the
original's etcd files are unchanged, and `tests/cluster/test_seeds_of_a_copy.py`. Its first version could pass on the
old code; it now waits until the original's disk is the newest.
