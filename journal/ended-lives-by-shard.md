# What supervisors say of ranks goes only to their holders

## The problem

Every machine's supervisor speaks as a job starts and as it ends. For each word, the coordinator walked all of a
component's ranks, and rebuilt two maps with an entry for each. Those were part of the component's record, which goes to
every broker. Both its work and its bytes grew as machines × ranks.

## The roofline

A word names 128 ranks, and two holders need it. That is 102,400 entries to note, encode and decode once, at about 1 µs
each: 0.1 s. At 4 bytes an entry and two holders, it is 0.8 MB.

## Options

| Option | Verdict |
| --- | --- |
| Keep one record, as runs of equal lives | Not built. A crash while ranks are joining leaves their lives uneven for good, and the runs are then as many as the ranks |
| A record for each shard, as the only copy | Not built. A batch of over 100 keys takes several swaps. A coordinator that ended between them would have noted a word as heard, and lost what it said |
| **The lists stay in `ranks/`, and each shard's record is a copy of its part** | Chosen. One key decides, as before. A new coordinator writes any copy that differs, which also upgrades a stored run |

The copies are not among the records of a broker that follows everything, nor in `browse`'s answer unless asked for.
Either would have brought the product back.

## Figures

`python -m benchmarks.scale_coordinator --machines 800 --ranks 128 --slowness 1 --send-us 0`, one run each, on a loaded
host. The seconds are the coordinator's processor time.

| Phase | Before | After |
| --- | --- | --- |
| First start | 7.2 s, 0.3 MB | 0.33 s, 0.3 MB |
| A component's restart | 1.5 s, 59 MB | 1.0 s, 1.3 MB |
| End | 11.8 s, 369 MB | 0.18 s, 1.3 MB |
| Resumed start | 13.1 s, 158 MB | 0.42 s, 11 MB |

Two smaller changes came with it, and were not timed alone:

- Each rank's first claim searched the list of shards for a gap. If ranks join in order, that is quadratic. They are now
  counted. The benchmark's ranks join at random, so its set-up hardly changed: 2.0 s to 1.8 s.
- Supervisors fetched every footprint and placement only to learn the run's history. `GetMetadata` now names what it
  wants. The benchmark's stand-ins do not ask.

## What is left

- Admitting ranks is linear: 1.1 to 1.8 s for 102,400.
- Each broker is sent the components' lists of shards, and so the bytes of a start still grow as machines squared. So do
  the placements that each supervisor reads under `recover = "together"`.
- Ranks that detach themselves are still listed in their component's record. That is machines × ranks, for such a component.
