# A put that waited for the disks completed a false deadlock

`core6/12`

**Found by** an independent tester (a model) of the core, within minutes of the second fix of `known/12`, which caused it.

**How it showed.** A model put with `wait=False` and then got. All disks stood still for 3 s, and both models raised `Deadlock`.

**Cause.** Far reported every pinned piece as not yet put, since its rank may never commit it. That included one that far had not answered.

**Fix.** A piece counts as not put only once its rank has gone, or has had the answer for half a second. Until then the wait lies with the brokers.

**Cost.** None.

**Test.** `test_a_put_that_waits_for_the_disks_is_no_part_of_a_deadlock`, in `tests/runs/test_digest_comes_first.py`.
