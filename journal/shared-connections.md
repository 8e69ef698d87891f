# A rank's direct inputs share its connections

**The problem.** A reader dialled each producer rank once for each input. With 44 inputs from 24 ranks, an ordinary namcouple, that is 1,056
sockets, and the model died with `Too many open files` at the usual limit of 1,024. A producer also kept a memory file, and its mappings, for each route with long packets.

**The rule.** A packet names its lane, so one connection can carry many. The first 64 lanes still dial. Later ones share a connection
to the same life of the same producer rank, and dial only if there is none. Past 256 connections the holders deliver. A producer keeps all
routes' packets in one file, whose mappings grow by half each time. That run's reader now has at most 77 open files.

| Option | Verdict |
| --- | --- |
| Raise the soft limit | It fails where the hard limit is 1,024, and changes the model's process |
| Let the holders serve all lanes past a bound | Those inputs would take the slowest way at every get |
| One connection for each partner from the start | Simpler by one condition. But one socket's buffer must then hold all of a partner's packets while both models compute, and the rest waits for the producer's thread |
| Share only past 64 | Chosen: a usual run has the same sockets and system calls as before |

A producer skips a packet if its consumer has not taken the one before. On a shared connection another lane's bytes would pass for that. So a lane counts as
behind only if the connection has not drained since its own last packet.

**Measured** with 8 inputs from 2 ranks, packets of 550 kB, and two alternating runs of 40 steps. Other work kept the machine's load at about 40, so wall times
(2.9 to 6.6 ms a get, in no order) say nothing, and the third option was set aside by reasoning alone.

| The reader's processor time for a get | First run | Second run |
| --- | --- | --- |
| 0.7.0 | 1,102 µs | 1,178 µs |
| Now | 1,033 µs | 1,011 µs |
| Now, with every lane shared | 1,086 µs | 1,057 µs |

**Test.** tests/runs/test_open_files.py has 1,080 lanes under a hard limit of 1,024. The simulator shares every lane in the scenarios that pretend to be large.
