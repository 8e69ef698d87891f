# A chain of `--share` jobs ended for futile jobs that were not in a row

`tools30/03`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The third job that lacked its machines gave 1, though a whole job lay between each two.

**Cause.** Only jobs that lost a machine were counted, so a good one never reset the count.

**Fix.** A job that reaches its end does.

**Cost.** None.

**Test.** `test_a_whole_job_parts_the_futile_ones_around_it`, in `tests/launch/test_every_shared_job_ends.py`.
