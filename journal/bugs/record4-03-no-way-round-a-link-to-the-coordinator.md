# No way round a link to the coordinator

`record4/03`

**Found by** an independent tester (a model) who checked records of runs against the promises.

**How it showed.** One link was down, between the coordinator's machine and another. Steps went on. After a rank's crash or a rewind, the ranks
of that machine never joined again, and the job ended for a lost machine. The manual promises that traffic goes round such a partition.

**Cause.** Tunnels led only to holders. A broker had no other way to the coordinator than the direct one.

**Fix.** A broker whose connection to a seed has failed asks the other seeds whether they follow that one. One that does says so, and carries a
tunnel to it. To the coordinator that is one more connection of the same life, as after a reset, so no model of the protocol changed.
The direct way is still dialled, and takes over once it answers, with no move of a shard. No timeout has changed: the coordinator takes the
broker for gone as soon as before, until it enlists again.

| Other ways, not built | Why not |
| --- | --- |
| A tunnel only when the broker has no coordinator | It may still follow one that was replaced and lives on, or follow itself |
| A tunnel to every seed that does not answer | A dead seed would make a thousand brokers dial the coordinator every few seconds |
| A tunnel through any holder | That would add only Slurm, where the node that cannot be reached also starts the ranks. A spare is better there |

The end of a tunnel counts as a silence, not as an exit, so a finished run still waits to tell that machine. A `Pong` in the tunnel does not
count as a sign that the direct way is open.

**Cost.** Nothing on a put or a get. While a seed is away, each broker sends the other two a small message twice a second, or less often in a run of over 50.
Three messages are new. With two voters cut apart, two real jobs of three took about 65 s to end after their last step, with status 0.
One voter's member of etcd kept being replaced, and a stop waits for a voter that does not vote. That was [a bug](links41-03-a-tunnelled-voter-kept-its-seat.md).

**Test.** tests/simulator/test_coordinator_detours.py. With no tunnel offered, all fail but the last, which checks that none is dug in vain.
