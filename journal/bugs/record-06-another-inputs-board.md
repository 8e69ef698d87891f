# A get returned another input's values

`record/06`

**Found by** an independent tester (a model) of the record of clients' calls.

**How it showed.** After the crash of a rank's far broker, one input's get gave the whole field of another, or of
another step.

**Cause.** A seal frees the boards, and the next epoch's take their places. The rule is that a board counts only while
the rank's word is open, but only the note of a read looked at the word. A frame that was built ahead makes no note, and
was kept for a get in the next attachment.

**Fix.** `BoardSource` itself checks the word, before it gives rows and when it vouches for them, so no user of a board
can forget to. [What a rank keeps](../what-a-rank-keeps.md) goes through the rest.

**Cost.** Two more loads from shared memory in a get.

**Test.** `tests/runs/test_what_a_rank_trusts.py`, `test_a_frame_is_not_built_ahead_from_the_board_of_another_input`. In
`protocol/board.m`, the variant `ahead_ignores_word`.

**What failed.** The review also proposed dropping the kept frame at each attachment. That is not needed: a frame that
passed the check has the saved bytes of its step, and whatever changes those fences the rank.
