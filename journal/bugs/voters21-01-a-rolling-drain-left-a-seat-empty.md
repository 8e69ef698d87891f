# Servicing machines in turn left a seat empty

`voters21/01`

**Found by** an independent tester (a model) of the fixes to the voters.

**How it showed.** Of four machines, m0 was drained and started again, and then m1 was drained. Only two voted from then
on, though m0 was free. One crash ended the quorum.

**Cause.** A seed was given no seat but its own. It came from the fix of `voters/09`, before which m0 kept its seat.

**Fix.** A seed takes another's seat if nobody else can. `recover` already seated seeds so.

**Cost.** None known.

**Test.** `test_a_seed_takes_anothers_seat_if_nobody_else_is_free`, in tests/cluster/test_choosing_voters.py, and
`test_a_seed_in_anothers_seat_votes_and_can_be_recovered_from`, in tests/launch/test_seats_change_hands.py.

**Not chosen.** Giving m0 its seat back when it returns. That is one more move, during which no voter can be spared.
