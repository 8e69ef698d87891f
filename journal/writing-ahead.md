# What a checkpoint waits for, and what a restart does

The figures are from network namespaces on six cores of a 32-core host with a load of 20 to 140, and one disk for all.
None is from separate machines.

## A checkpoint

A step with a checkpoint cost 2.1 usual exchanges on 60 machines. Timing each call in
`python -m benchmarks.scale_namespaces 5 demo --exchanges 49 --step-seconds --one-job` gave, for an ocean shard:

| Phase | Milliseconds |
| --- | --- |
| Both holders, side by side, write the steps kept since the last checkpoint: 58–77 MB | 140–170 |
| One more small record, for the ranks that came during that write | 10 |
| The coordinator's swap: a read of etcd, then a write | 15–30 |
| Waiting for the swap before it, if there is one | up to 30 |

Those steps must be on two disks, since a consumer may restart before them while the producer restarts after. But all
were put before the checkpoint began. So a holder now writes them during the three steps before it, a tick after the
puts, as a spill would. It does so only where a consumer takes checkpoints, and for 1 MiB or more.

A swap read its guard and the stamps first. A store now keeps the stamps of its last swap, and etcd compares them as before.

Three runs of each in turns, with four checkpoints measured in each. The cells are the runs' medians, in milliseconds.

| | A step with a checkpoint | A usual one | A rank's wait for the coordinator |
| --- | --- | --- | --- |
| Neither | 275, 253, 256 | 45, 35, 30 | 40, 33, 32 |
| Writing ahead | 76, 59, 61 | 56, 26, 28 | 35, 30, 32 |
| One call for a swap | 201, 214, 257 | 38, 28, 28 | 26, 19, 24 |
| Both | 52, 71, 61 | 23, 30, 27 | 19, 25, 25 |

That is still 2.3 usual exchanges here, where an exchange is short. What is left is two small synced records and up to two swaps.
The write's processor time, 15–20 ms for each ocean shard, has only moved. On one core it may lengthen an exchange that it overlaps.

The simulator's pieces are below the 1 MiB, so it was run with that limit at one byte: 440 fresh seeds, 200 of them harsh, and none failed.

Not chosen: writing every step as it comes, which makes a synced write for each step and not three for each checkpoint.

## Loading Python

Nothing was left to make lazy. A rank loads numpy, msgspec and xxhash, and no other large library, which a test now holds it to.
Its imports take 0.2–0.3 s of processor time, 0.1 of it numpy's, and the large demo's set-up 8–35 ms.

Bytecode matters more. A demo rank's imports take 0.48 s if Gridlink has none, and 0.52–0.68 s if its libraries have none.
That is the case wherever they were copied without `__pycache__`, and `PYTHONDONTWRITEBYTECODE` is set.

## A lost machine

One run of `python -m benchmarks.scale_namespaces 6 demo --size large --spare --lose 3 --steps 150 --step-seconds 0.4 --until-recovered`:

| After the loss | Seconds |
| --- | --- |
| Its shard moves | 1.4 |
| The spare is given its share | 4.7 |
| The spare's broker has enlisted, and its ranks are started | 5.1 |
| The last rank of the component is started again | 5.35 |
| It calls `join` | 6.8 |
| All have frames | 6.9 |

The one long fixed wait is the [4 s of silence](slow-machines.md) before a spare acts. It stays, since a shorter partition
would then cost a replay. Starting the spare's broker beforehand would gain 0.35 s at most, and was not built.
