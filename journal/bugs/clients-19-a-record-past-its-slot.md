# A commit's record overwrote the next piece

`clients/19`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With a merge of 32 long-named parts, the near copy of a saved put was damaged.

**Cause.** A put's record named the rank's inputs, with 96 bytes of room for each, and was written unchecked.

**Fix.** Puts no longer carry cursors (`record/12`), and `RankSegment.commit` refuses a record that does not fit. Such a
put goes again by the log.

**Cost.** None.

**Test.** `tests/runs/test_what_a_rank_trusts.py`, `test_a_commit_s_record_is_never_written_past_its_slot`.
