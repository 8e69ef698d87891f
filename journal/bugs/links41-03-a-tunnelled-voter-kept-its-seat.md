# A voter that was cut from another kept its seat

`links41/03`

**Found by** an independent tester (a model) of [the tunnel to the coordinator](record4-03-no-way-round-a-link-to-the-coordinator.md), which caused it. No release had it.

**How it showed.** The link between the coordinator and another voter was down. 70 s later a crash of the third voter ended the job, though a spare
was there, and `gridlink down` exited with `NotSaved` after a minute. Before the tunnel, a free machine had by then been given a seat.

**Cause.** Through its tunnel the voter counted as present. But etcd's members have no tunnel, so those two made no quorum.

**Fix.** A broker says whether it enlists by a tunnel. For seats, drains and a stop's wait for votes, such a one counts as away, and it is given no seat.

That alone would not do. If etcd's leader is at the far end of the cut, it is the coordinator's own member that has no vote, and the far one cannot be
spared. The coordinator then gives away its own seat, after the same time. The coordinator at the time of the cut lost its seat in four real runs of five.
The way in which a seat changes hands is the same, so `protocol/seats.m` is unchanged.

**Cost.** One field in a broker's enlistment. Until the seat has moved, and for good if no machine is free, the third voter cannot be spared.
If meanwhile it is the coordinator's own member that cannot rejoin, a stop still waits a minute for it, and `down` then says with `NotSaved` that this
seed may lack the records. That is true, and the tunnel has no part in it. It was so in one of two real runs on three machines.

**Test.** The last four in tests/cluster/test_choosing_voters.py, each seen to fail without the fix. The tester's script held in five runs of five.
The stop's wait and its `NotSaved` are the second expected failure in tests/known_issues/test_links_to_the_coordinator.py. It runs the coordinator's
classes without processes, and is told which member has no vote.
