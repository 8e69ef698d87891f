# A replaced rank still got a step

`record/09`

**Found by** the record of clients' calls.

**How it showed.** A rank was frozen, its broker was killed, and a new life read on. The old process then woke, and its
get returned.

**Cause.** Only near closes a rank's word, and a dead or frozen broker closes nothing. The far holder's refusal lay
unread in the rank's socket.

**Fix.** A get serves its sockets once before it notes its read. What remains is a rank that is cut off from far while
its near holder is frozen. It may finish one more get, which has the right values and changes nothing. Only a round trip
in every get would end that.

**Cost.** One system call for each get.

**Test.** `tests/runs/test_what_a_rank_trusts.py`, `test_a_replaced_rank_reads_nothing_from_the_board_of_a_lost_broker`.
