# A machine that was lost as the voters spread ended the run for good

`voters/13`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** The spare was not used, and every later job waited for ever.

**Cause.** The old store was erased before the new one existed, and that needed all three.

**Fix.** The two that stay have a quorum without the newcomer: [one way to move a seat](../one-way-to-move-a-seat.md).

**Cost.** See there.

**Test.** `test_seats_are_spread_one_at_a_time_and_only_if_that_parts_them_all`, in
tests/cluster/test_seats_and_stops.py.

The script waited for a log line that is gone. It now waits for the line that gives the doomed machine its seat.
