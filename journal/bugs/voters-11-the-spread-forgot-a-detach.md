# Spreading the voters forgot a detach

`voters/11`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** `gridlink detach` succeeded before a new run's last machine had come. The next job waited for that
consumer.

**Cause.** The new voters formed a new store.

**Fix.** There is one store, and [one way to move a seat](../one-way-to-move-a-seat.md).

**Cost.** See there.

**Test.** `test_what_was_recorded_before_the_last_machine_came_outlasts_the_spread`, in
tests/launch/test_seats_change_hands.py.
