# A consumer that gained checkpoints skipped the rest of its initial reads

`edits7/05`

**Found by** an independent tester (a model) of edits.

**How it showed.** With a lag of 40, it had read 0 and 10. Its `restart_time` was 40.

**Cause.** The time was taken from the cursor's first unread window.

**Fix.** The reads of an `initial` file count too, also in a carryover that has yet to be taken.

**Cost.** None.

**Test.** `tests/runs/test_what_an_edit_leaves_to_the_past.py`.
