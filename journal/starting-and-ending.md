# Starting and ending a thousand machines

## Ten Python programs on one core

On one-core machines, ranks took 3–16 s to reach `join`, against a goal of 15 s to the first frame.

The table has the processor seconds of one machine's ranks, from their start until each has registered
and dialled its broker. The command was `gridlink broker --share I/1000` on the whole large demo, under
`taskset` on one AMD EPYC core, with no seeds running. They are medians of five alternated runs on a busy
host. The same code took 3.4 s on machine 200 a quarter of an hour earlier.

| Machine | 0.2.0, no bytecode | 0.2.0 | After |
| --- | --- | --- | --- |
| 26: ocean, with the grid's first sea cell | 5.6 | 4.7 | 2.9 |
| 200: ocean | 5.3 | 4.2 | 2.5 |
| 600: atmosphere | 5.5 | 4.1 | 2.3 |
| 999: ice, an archiver rank and the viewer | 7.0 | 5.8 | 3.7 |
| The supervisor and the broker, on any of them | 1.0–1.1 | 0.8 | 0.7–0.8 |

A checkout that runs with `PYTHONDONTWRITEBYTECODE` set compiles Gridlink in every rank. `pip install .`
compiles it once.

| Milliseconds in one ocean rank | Before | After | Why |
| --- | --- | --- | --- |
| The interpreter and numpy | 130 | 130 | |
| The client's imports | 100 | 100 | |
| The demo's imports | 105 | 4 | One function for forked ranks brought in the etcd client and asyncio |
| Grids and masks | 50 | 20 | Every rank made both grids. An atmosphere rank now takes 2 |
| Registration | 14 | 1 | It sorted its way through Antarctica to find the first sea cell |
| The same, in that cell's owner | 204 | 46 | |

An ocean rank still makes its whole mask, since `Grid.rectilinear` takes no less. Reading it from a file
that `--prepare` wrote would only have moved the work out of sight.

The client's imports were left. Outside numpy's masked arrays and msgspec, no module is over 8 ms, and the
garbage collector takes 8 ms of them. Forking ranks from one loaded parent would remove nearly all of
the cost, but no user's model starts that way.

The most that a rank grew after `join` had risen to 10.7 MB at 1,000 machines. That followed the grid, not
the machines: the first cell's owner unpacked the mask to compress it, and the grid kept those 9.7 MB.

A rank's own filling and checking was suspected of crowding the exchange. It is 0.2–0.3 ms a step. The
viewer's answers did cost 1.4 s of its machine's core during the first steps. By row and column they
take 0.4 s.

## The end of the run

Two runs on 1,000 machines ended badly. These causes were found by reading, and not confirmed in those
runs' logs. The second and third have tests in the simulator, and the last was reproduced on real sockets.

| Seen | Likely cause |
| --- | --- |
| The coordinator was replaced near the last step | The seeds' ranks lie over Antarctica and finish early. Each seed then polled `status`, as did the archiver's ranks over land, and any request that took 0.5 s was sent again |
| `down` did not stop the run | It asked for the last status first, and gave up if that took 5 s |
| A seed's command outlived its broker by 50 s | Another seed's request had stopped the run, and its own kept dialling for a minute |
| A machine on a bad link never left | The coordinator exited 0.2 s after dismissing the brokers. Their next heartbeat reset the connection, with the dismissal still unsent |

There were three ways to learn that all ranks have finished:

- Each supervisor tells the coordinator. That must survive a new coordinator, and knows nothing of ranks
  that the user starts.
- Poll `status` more rarely. A run would then outlast its ranks by up to half a minute.
- Heartbeats say which components still run, and how far. This was built. It also serves ranks that need
  nobody, and a `status` only confirms the end, so a stale heartbeat cannot stop a run.

A broker could have left as soon as it had written its data and lost the seeds. But if the coordinator is
only being replaced, the next would find nobody to vouch for the disks, and the run would fall back to
its checkpoints. So the seeds wait instead. A machine cut off for 2–3 s during `down` now leaves with the
rest. The first version counted a seed's connections, and one seed's early exit then let the others go.

## Two copies at a stop

`down` records how far each shard got, and the next job refuses a disk that is older. Two harsh seeds of the
simulator showed that this could leave one usable copy where there were two. The loss of that disk then cost the run.

| Seed | What happened | Cure |
| --- | --- | --- |
| 4501505 | The stop came 5 ms into a failover. The source had stamped its copy with the new epoch, so the suspected holder's equal copy counted as old | An epoch that never became active took no writes, so the record names the last active one |
| 4701221 | A disk had been full for 20 ms, and its broker was not waited for. It wrote its copy 0.25 s later, one unacknowledged write short of the other's | A stop gives such a broker, or a silent one, 2 s |

The first was nearly written off as a second loss before two copies were back. But the steps were on a disk, and
were refused. Comparing the counts of writes alone would be unsound, since a head of an earlier epoch may have as many
that were never acknowledged. Finishing every failover before a stop was not built: a holder can always go silent
just after. One that stays away for the 2 s still leaves a single copy.
