# With the user's etcd, a `--share` run never started

`voters/01`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** With `--etcd` on the seeds and machines in three domains, no rank started, and nothing said why.

**Cause.** The coordinator spread the voters though it had none, and then waited for their new store.

**Fix.** Only a coordinator with the run's own etcd moves seats, and there is [one way to move a
seat](../one-way-to-move-a-seat.md).

**Cost.** None known.

**Test.** `test_a_run_with_an_etcd_of_the_users_gives_nobody_a_seat`, in tests/launch/test_seats_change_hands.py.
