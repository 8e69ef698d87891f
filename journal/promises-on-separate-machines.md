# The promises on separate machines, and 150,000 seeds

Two recorded runs under the Halvard load kept every promise. Three sweeps of the simulator had 17 failing seeds. In none was a value
lost or wrong. Three faults of the system were mended, and **four are open**.

## The recorded runs

`tests.chaos.judge --halvard` and `tests.chaos.apart`: 962 ranks on 60 virtual machines, each with one core and its own disk, and the judge on another.
`timeouts.lost` was 300 s, longer than any fault, so any `PeerLost`, `NotSaved` or `DataLost` would have been a breach. Each run had these faults, in turn:

- Five machines lost power, one at a time. One came back with its own disk, one seed with an old disk, and a seed and another machine with empty ones. The fifth was destroyed and replaced.
- A seed was paused, and later all 57 other machines at once. A broker was killed.
- Two one-way cuts, one partition of two machines from the rest, and one between two machines.
- A link of 4 Mbit/s, a disk of 10 operations a second, and 8 s in which all machines lost, reordered and doubled packets.
- Last, all 60 lost power at once. Throughout, each machine killed and interrupted its own ranks.

| | On f40bc42 | On 386cb88 |
| --- | --- | --- |
| Steps | 397 | 306 |
| Puts; gets; checkpoints | 386,752; 621,595; 65,962 | 297,433; 477,020; 50,443 |
| Puts and gets interrupted, and made again | 25,338 and 107,669 | 18,439 and 79,173 |
| Lives of ranks; starts of brokers | 2,053; 126 | 2,052; 126 |
| Errors, all of them asked for by the models | 13,348 `Timeout`, 2,413 `ReplayMismatch`, 3 `EndOfStream` | 10,136, 1,573 and 3 |
| A usual step; steps that stalled | 1.00 s; 17 | 1.01 s; 11 |
| The longest stall, which matches the wait for the new machine | 58 s | 155 s |
| On disk at the end, of 65 GB allowed | 6.6 GB | 5.9 GB |
| Verdict | Every promise held | Every promise held |

The second run lacked one change of 386cb88, in `launch/redecompose`, which it does not use. **No run on separate machines had d90d1e6**, the last fix below.
Nor did any have synced puts, TLS, Fortran, real grids, merges, rewinds or a foreign disk. Guests were only in a trial on five machines, with no fault of a machine.

The judge's `furthest` is that of the archiver, which runs up to 48 steps ahead of the models. A rank's `.progress` file shows better whether the run moves.

## The sweeps

`python -m tests.simulator --harsh --mixed --first N --seeds 50000`, at about 12 core-hours each.

| From seed | Source | Failed |
| --- | --- | --- |
| 2,000,000 | f40bc42 | 10 |
| 2,100,000 | 386cb88, less the same change | 4 |
| 2,200,000 | d90d1e6 | 3 |

A seed replays only on the source that it was found on, since any new message shifts its timing. 2037153 and 2127193 pass on d90d1e6 for that reason alone.

### The system was wrong: mended

Each has a scripted test that fails without its fix.

| Seeds | What happened | Fix |
| --- | --- | --- |
| 2014054 | A broker was drained while the only two others were cut off from each other, and one was slow. Shards moved to and fro 1,057 times, and a rank got `PeerLost` | 81adca7 |
| 2013306, 2017296, 2036644 | With no fault, `down` said that steps had one copy. A broker that heard late of the end was elected, and took those that had left for lost | a492388 |
| 2148325 | Two models with the least `max_behind` got `Deadlock` after a power cut. The read before their checkpoint was a life's first, and the disks did not know that it was made | d90d1e6 |

### The system was wrong: open

| Seed | What happens |
| --- | --- |
| 2230340 | Two models without checkpoints, and `max_behind = 1`, are stopped just after their first get. They resume past that read, as they may, although `next_time` names it. Each one's put is held for the other's read: `Deadlock`. `CursorReporter._is_held_past` is meant for this, but leaves out a first read |
| 2037153 | A live guest is cut off just after a `Deadlock`, before its retry reaches the holders. It passes for dead of that wait, and is dropped after 5 s, where `lost` is 15 |
| 2132827 | A late copy of a finished drain reaches the coordinator, and the broker, which has been started again, is drained a second time. Another seed is then destroyed, and the run waits |
| 2233481 | A get has waited 1.8 s for its step when its holders fail. That time counts towards `lost`, so `PeerLost` comes after 4.5 s of silence, not 6 |

### The simulator was wrong

| Seeds | Its mistake | State |
| --- | --- | --- |
| 2009821, 2044122, 2045520 | Its operator did not expect `PeerLost` from `drain`, while the run awaits a broker | Accepted now, only after `lost` and during another fault or just after it |
| 2037994 | It held a replaced life's `next_time` of an output to the puts of later lives. That call asks no broker, so it does not fail as a put or get would | Held to the puts before that life began |
| 2028984 | A guest was dropped because its other rank never attached | Accepted now, only after `stalled` |
| 2110423, 2127193 | It destroys a holder while the other, known to be damaged, is still being repaired. Two copies were not back, so the run rightly waits | Open: `World.can_lose` ignores `Placement.damaged` |
| 2211799 | A rank that has put its last step waits for its peers to close, as under MPI, for longer than `stalled`. A read past the end gets `PeerStalled`, as documented | Open |
