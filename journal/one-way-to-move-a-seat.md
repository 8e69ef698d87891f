# One way to move a voter's seat

0.6.0 moved seats in three ways: all at once in a new run, one by one when a voter was lost, and by `recover`. Brokers erased
their disks on each other's word. Only the second way had a model. An independent tester (a model) found 18 bugs there, of which five lost data.

## The choice

**A seat moves by a commit in the one store, one at a time. Neither silence nor hearsay costs a disk.**

- The coordinator moves a seat that is lost, draining, or too near another. A `--share` job's ranks start once that is done.
- What brokers pass on serves to find the voters. Who acts on it, and who stores it, is decided in `embedded_etcd/hearsay.py`.
- A disk whose tenure ends is set aside.
- `recover` is the exception, since there is no store to commit to. It needs a broker in each lost voter's place.

| Option | Verdict |
| --- | --- |
| Pin the voters to the seeds | Safest, but a lost voter is never replaced, the seeds' rack ends the quorum, and stored runs have moved seats |
| Keep the new store, and hold every write until it exists | Mends voters/11 only. A loss in between still leaves no store (voters/13) |
| A fourth member during a move | Would close [the gap that is left](bugs/voters-20-a-loss-while-a-seat-changes-hands.md). Not built: the roll call and `recover` reason about three |
| Judge a seating only by its sender's disk | An emptied seed has no identity, and brokers meet at the seeds. So the last identity travels with the seating |
| **One store, one seat at a time** | Built. [It was once rejected](moving-voters.md) for its two spells with two voters, but the spread had a worse spell of its own |

Only the last was built, so there are no figures for the others.

## What went wrong

- At first a job's start waited only for a newcomer's first vote. Jobs then began between the two moves, with two voters still side by side.
  It now waits while any live voter lacks its vote, or brokers are still finding a new coordinator.
- Counting lives in every broker's voters.json changed the disks of brokers that were refused. Only a voter with a seat by name counts them.
