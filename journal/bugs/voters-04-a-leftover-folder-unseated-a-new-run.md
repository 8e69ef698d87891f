# One leftover folder left a new run with no voters, for good

`voters/04`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** One of seven machines kept a finished run's folder. The new run hung, and so did each later job, even
without that folder.

**Cause.** Unused disks believed any seating, and stored it.

**Fix.** They follow it in memory only. If all three seeds are unused and no coordinator comes, the brokers exit after
`timeouts.lost`, and at least 30 s, and name the folder.

**Cost.** None known.

**Test.** `test_a_leftover_folder_is_named_and_leaves_no_trace_in_a_new_run`, in
tests/launch/test_seats_change_hands.py.

**Not chosen.** Unused seeds could ignore the seating, and form a store. If the old voters were alive, the run would
have two coordinators.
