# Voters that are not the seeds

`failures/06`: people list the first three machines as seeds, and those share a blade. When it was lost, every step still had a
copy, but there was no quorum, so nothing failed over. The job ended with status 1 after 484 s.

## The choice

etcd still has three members, under three fixed names. What can change is which broker has each *seat*. The seeds stay the
place where brokers meet, and pass the seating on. Each broker keeps it on disk, without the addresses.

- **A new run moves all three seats at once**, when every share has come and before any rank is recorded. The store has nothing
  to keep then, so the new voters simply form another. With eight machines on a busy host, that took 2.8 s.
- **A lost voter is replaced** as etcd's guide to [runtime reconfiguration](https://etcd.io/docs/v3.4/op-guide/runtime-configuration)
  asks: one at a time, and only with a working majority. Its member is removed, and the new one is a learner until it has caught up.
  That was already how a seed with an empty disk came back.
- **The seating is part of the members' certificate.** A voter that was only cut off cannot even complete a handshake with
  the others. `protocol/seats.m` loses a write without that fence, or if the newcomer learns from one voter alone.

| Not chosen | Why |
| --- | --- |
| Five voters | The seeds' roll call, and `recover`, reason about three. And three neighbours would still be a majority |
| Tell users to spread `--seeds` | The obvious command would stay wrong, and nothing would be replaced |
| Spread a running store, seat by seat | Twice there would be two voters, and one ordinary loss would then end the quorum |
| Re-aim the relays and keep etcd running | Peers, clients and the roll call would each need a fence of their own |
| Give a seat to a broker's name | A spare takes the name of a machine that may only be cut off |
| Replace a voter as soon as it is missed | A broker's restart would cost the other two members a restart as well |

The price of the fence is that all the members start again when a seat or its address changes. Steps go on meanwhile, but a
failover or a checkpoint waits. [A restart of all three](etcd.md#stalls-and-load-measured) takes 2.1 s.

## What went wrong

- A broker could lose its seat, not hear of it, and be given the same seat again. It kept its old disk, and the model lost a
  write. Each seat now says when it was last given.
- With two moved voters lost, no coordinator was left to replace them, and an emptied machine did not know that it had had a seat.
  So `recover` gives such seats back to the seeds.
- The new store counted terms from 1 again. A broker that had seen term 1 end deposed its first coordinator at once.
  A new voter now begins above the term that it has followed.
- A short job finished before its founder had noticed that all three voted, and `recover` waited two minutes for it.

The spread and `recover` have since changed: there is now [one way to move a seat](one-way-to-move-a-seat.md).
