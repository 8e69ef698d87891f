# A detached merge's `next_time` was past a get that had failed

`cuts51/03`

**Found by** an independent tester (a model) of the fixes to cuts and detaches. The fix of `simulator-41400142` had caused it.

**How it showed.** A merge's get at t=20 timed out, as one part was late. The rank detached and crashed. Its next life's `next_time` was 30.

**Cause.** The other part had made its read. A merge begins at the earliest time that all its parts can read, and a detached part can repeat none.

**Fix.** A detached merge makes no more reads, so it gives the earliest of its parts' times.

**Cost.** None.

**Test.** `test_a_merge_stopped_at_the_get_that_one_part_held_up` in tests/runs/test_next_time_after_a_detach.py. Without the fix I saw it fail where the late part is the last.
