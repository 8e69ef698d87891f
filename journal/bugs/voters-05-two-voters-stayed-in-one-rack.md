# A rack that had been away never got its seat back

`voters/05`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** A rack was away for 40 s. The later loss of one other rack ended the quorum.

**Cause.** A seat moved only when its voter was missing.

**Fix.** While three vote, a seat moves if at most two moves would part all three: [one way to move a
seat](../one-way-to-move-a-seat.md).

**Cost.** [Two voters for some seconds](voters-20-a-loss-while-a-seat-changes-hands.md) at each move.

**Test.** `test_a_rack_that_has_been_away_gets_a_seat_back`, in tests/cluster/test_seats_and_stops.py.
