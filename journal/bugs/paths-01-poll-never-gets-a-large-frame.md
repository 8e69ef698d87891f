# A poll never got a large frame

`paths/01`

**Found by** an independent tester (a model).

**How it showed.** With `timeout=0.1`, a frame of 166 MB never came, and the broker grew by gigabytes.

**Cause.** The rank threw away a delivery whose get had timed out, and near built another for each poll.

**Fix.** The rank keeps a late delivery and schedule. Near sends a read once for each attachment, and answers further
gets without rows. A rank that no longer has them asks without `board`, and gets them again. See [the
design](../polls.md).

**Cost.** A rank may hold one unread delivery for each input.

**Test.** `tests/runs/test_polling.py`, `test_a_frame_that_takes_longer_than_a_poll_is_sent_once_and_kept`.
