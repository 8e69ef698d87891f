# `recover` said that a running seed did not answer

`voters/02`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** A seed that was a voter came back empty, with another voter. `recover` refused for ever.

**Cause.** It tested the voter's address, but the seat belonged to the old disk.

**Fix.** Brokers tell each other their disks' names without a coordinator, and `recover` asks them.

**Cost.** None known.

**Test.** `test_so_does_a_seed_whose_seat_was_its_old_disks`, in tests/cluster/test_lost_seats.py.
