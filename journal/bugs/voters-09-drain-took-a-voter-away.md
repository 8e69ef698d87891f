# `drain` left a voter's seat empty

`voters/09`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** `drain` of a voter returned at once. One crash in the next 30 s ended the quorum.

**Cause.** It waited only for shards.

**Fix.** A draining voter's seat moves first, and `drain` waits for the newcomer's vote, for up to 15 s. A voter that is
given up is replaced at once. The last seed cannot be drained.

**Cost.** A voter's drain takes some seconds more.

**Test.** `test_a_drained_voters_seat_has_a_vote_again_when_the_command_returns`, in
tests/launch/test_seats_change_hands.py.

The chaos harness took the seeds for the voters, and so waited for ever after a seed's drain. It now follows the seats.
