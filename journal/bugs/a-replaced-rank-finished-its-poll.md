# A replaced rank that was cut off finished its poll

`core5/04`, `late-delivery`

**Found by** an independent tester (a model) of the core's fixes, and by the author while mending that.

**How it showed.** A rank polled with `timeout`, was cut off, and was replaced. Its next poll returned the frame, so two
lives made one read.

**Cause.** A get took an answer to an earlier poll, a confirmation or a delivery, as proof that its life was still the
present one. `get.m` had always asked for a confirmation during the same get; the code did not.

**Fix.** One rule, in `client/confirmation.py`: every get, by any path, asks far as it begins, and waits for that answer
once its frame is built. If the timeout comes first, the frame is kept for the next poll. If the answer then comes late,
the holder is slow and not lost, and the next get with a frame waits twice as long.

**Cost.** One more small message in each get of a rank that has no broker on its machine. A poll that has its frame may
overrun its timeout, by up to twice the time that far takes to answer.

**Test.** `tests/simulator/test_confirmations.py`, and `test_nor_does_one_that_is_cut_off` in
`tests/runs/test_polling.py`. The new test of slow answers also failed on the old code, which starved polls that follow
each other closely if a round trip took over 0.1 s. Nobody had found that.
`test_a_frame_that_takes_longer_than_a_poll_is_sent_once_and_kept` withheld every answer until its call had ended, however
long that waited. No safe get can return then, so it now withholds only the near holder's.

**What failed.** Two earlier fixes starved polls: an age limit on confirmations, and a fresh confirmation within the
timeout. Both assumed that the timeout could not give way. But only a wait can tell a slow holder from a lost one.

**A second reading.** A developer (a model) who had not written the change found that test as strict as before about what it is for: the
delivery still comes only after its poll has ended, and must be sent once. The old mock could be satisfied only by the unsafe rule, which
`get.m` now has as the variant `poll_keeps_answer`. The rewritten mutation `get_does_not_wait_for_the_last_cursor` removes the same two waits.

A tester of this fix read that a failed get with no timeout left the next an endless wait. Only a timeout is now doubled.
