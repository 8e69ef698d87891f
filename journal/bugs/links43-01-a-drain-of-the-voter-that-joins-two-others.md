# A drain of the coordinator took the quorum while the other two voters were cut apart (partly open)

`links43/01`

**Found by** an independent tester (a model) of the mended fixes to voters and backups. 0.6.0 has it too, and even says "Drained".

**How it showed.** On four machines, the link between the two voters that were not the coordinator was down. `status` showed three votes. A drain of the
coordinator's machine was accepted, its seat moved, and the two that stayed waited for each other. `drain` hung, and after `lost` every machine exited
with 75. So it went in four runs of four, and in neither of two without the cut. With the link healed, the next job went on with all four machines
(one run), but not without the half-drained one (two runs).

**Cause.** `Membership.needs` and `Voters._move` know of a cut only from [a broker that enlists by a tunnel](links41-03-a-tunnelled-voter-kept-its-seat.md).
That tells of links to the coordinator alone.

**Fix.** A seed's heartbeat names the holders that it tries by way of others. A drain of a seed is refused
unless two others are not known to be cut apart, and no seat moves to spread the voters meanwhile. This only holds moves back, so `protocol/seats.m` is unchanged.

**Cost.** One field in a heartbeat, which is empty unless a seed's link is down.

**Tests.** The last in tests/simulator/test_coordinator_detours.py, and `test_no_seat_is_moved_to_spread_the_voters_while_two_are_cut_apart`. Both were seen to fail
without the fix. The tester's script, with real etcd, held in its one run.

**Still open** if no step crosses that link, since the brokers then never notice the cut. The wrong guess was that they always do: the first test went on failing.
Only the two members of etcd know then, and the coordinator hears nothing of their links. The expected failure is in tests/known_issues/test_links_between_voters.py.
The simulator has no etcd, so it shows that the drain is carried out, and not the loss of the quorum.
