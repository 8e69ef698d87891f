# A sound voter lost its seat to a machine that could not vote

`voters21/02`

**Found by** an independent tester (a model) of the fixes to the voters.

**How it showed.** A machine in a third domain joined with 50 MB free. It was given a seat, and its etcd did not start. The
old voter got the seat back after 124 s, and lost it again 14 s later.

**Cause.** The spread did not look at the newcomer, and forgot its failure. It came from the fix that spreads the voters
at any time, and not only in a new run.

**Fix.** A spread goes only to a machine with 200 MB free, whose broker has not failed in a seat in this life. Failures
are stored, since a move may change the coordinator. For an empty seat, the other machines are the last resort.

**Cost.** One more record. Voters are not spread to machines with less room.

**Test.** `test_no_sound_voter_makes_way_for_a_machine_without_room_for_etcd` and
`test_a_machine_that_never_came_to_vote_unseats_nobody_again`, in tests/cluster/test_choosing_voters.py.

**A second fix.** If etcd failed for another reason, only two voted for 2 minutes. A shorter wait for all would also
unseat a slow learner. So a broker now says when its member has ended three times in 10 s, and its seat then moves after 10 s.
A member that runs and never votes cannot be told from a slow one, and is part of [voters/20](voters-20-a-loss-while-a-seat-changes-hands.md).
See `test_a_seat_is_soon_taken_from_a_newcomer_whose_etcd_does_not_start`, in tests/launch/test_lost_quorum.py.
