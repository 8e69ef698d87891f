# A guest that attached again after each timeout stalled the model

`cuts31/01`

**Found by** an independent tester (a model) of the fixes to cuts, detaches and guests.

**How it showed.** One rank of a guest had closed. The other was restarted, timed out, and attached again, over and over. No
release had this.

**Cause.** The fix of `core6/06` has closed ranks hold their producers for `lost`, and each attach began that time anew.

**Fix.** A closed life is awaited for `lost` in all. A new coordinator counts afresh.

**Cost.** Once that time is used up, the guest's next run does not await that rank, which begins where it attaches.

**Test.** `test_nor_for_longer_if_the_other_rank_attaches_again_after_each_timeout` in `tests/runs/test_guests.py`.

**What failed.** One timer for each hold was dropped on paper: the next attach would begin another hold.
