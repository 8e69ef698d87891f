# A replaced rank still got a step

`record/09`

**Found by** an independent tester (a model) of the record of clients' calls.

**How it showed.** A rank was frozen, its broker was killed, and a new life read on. The old process then woke, and its
get returned.

**Cause.** Only near closes a rank's word, and a dead or frozen broker closes nothing. The far holder's refusal lay
unread in the rank's socket.

**Fix.** Every get asks far to confirm its life, and notes its read only after the answer. A successor joins at far, or in
an epoch whose source has sealed, so either far refuses or the word is closed. Rule 8 and `get.m` have it.

**What failed.** The first fix only served the rank's sockets before the note. A rank whose machine was cut off still
finished one more get.

**Cost.** One round trip to far in each get, which overlaps the wait for its rows.

**Test.** `tests/runs/test_what_a_rank_trusts.py`, `test_a_replaced_rank_reads_nothing_from_the_board_of_a_lost_broker`,
and the test after it.
