# A replaced life used an answer that had come between its polls

`waits2/01`

**Found by** an independent tester (a model) of the fixes to waits.

**How it showed.** Its get returned a frame, and its successor was given the same read. The values were right.

**Cause.** The late answer was trusted before any socket had been read.

**Fix.** The rank reads its sockets first.

**Cost.** None.

**Test.** `tests/runs/test_polling.py`, `test_a_life_that_was_replaced_does_not_use_an_answer_that_came_between_polls`.
