# `recover` behind a partition made a second coordinator

`voters/10`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** It succeeded on a rack that was only cut off. When the sides met, five acknowledged puts were gone,
and no call failed.

**Cause.** It gave away the seat of any voter that was silent, and the others erased their disks on hearing so.

**Fix.** A voter counts as lost only when a broker has come in its place with another disk. That is checked for all
seats before any is given. See [one way to move a seat](../one-way-to-move-a-seat.md).

**Cost.** The operator starts the lost voters' names, empty, before `recover`.

**Test.** `test_a_silent_voter_keeps_its_seat`, in tests/cluster/test_lost_seats.py.
