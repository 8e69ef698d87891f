# The edge of a restart

**Problem.** After a plain crash, one frame could mix two lives of a model that does not restart to the same bits. Rank 0 has put a step,
and rank 1 has not, when both are killed. In the next life rank 1 comes first, and puts other values. A reader then gets rank 0's old piece
beside rank 1's new one, and only afterwards does rank 0's replay raise `ReplayMismatch`. A script of 70 lines showed it on 0.7.0. It is now
`tests/runs/test_vouching.py`. A killed job, `down` in the middle of a step, and a restart by hand all do the same.

**Decision.** A rank that joins again has its *new* puts withheld, until every rank has vouched for its own saved piece of that step.
[Rules 30 to 32](../protocol/README.md#restarts) give the details.

## Which pieces wait

The first design withheld each *saved* piece from the edge on, until its own rank had vouched for it. Its model held, in 23 million states.
That model had no reader that fetches ahead.

| Option | Result |
| --- | --- |
| Trim all shards to the edge | Drops acknowledged puts after one crash |
| Withhold the saved pieces | Mixes two lives in 7,023 states (`kept_withheld_instead`). The old piece was served while its rank lived, and lies on the reader's board or among its packets |
| The same, and recall what readers have fetched | Not built. It needs an answer from every reader's rank before anything is served, and the readers of one rank each would still see two lives of one step |
| Withhold both kinds | Two models can wait for each other, if their ranks make their calls in different orders (`kept_withheld_too`) |
| **Withhold the new pieces** | Holds. A replay needs only what was served before the crash, and that stays served |
| Make the new put itself wait | A rank that passes a token after its put would deadlock, as would two links on one thread |

A withheld put goes by the log. So it is never in a segment, where the courier could find it, and its answer tells the rank to send no packet.
Regrid workers pull as any reader does, and needed no change. A usual put tests two fields more, and a usual get nothing.

## Who has vouched

The rank says so itself, since only it knows that a mismatch has been raised, or that it has asked `next_time`. It says so as a call
begins, because that call may wait for credit from a reader that waits for the withheld put.

| Case | Choice, and why |
| --- | --- |
| A model with checkpoints skips its replay, by `next_time(output)` | Its next get vouches. Otherwise it waits for a partner that waits for it (`next_time_unheeded`). The price: a model that asks, gets, and then replays all the same is not protected for the first two puts of its replay |
| Let a get vouch if no earlier life made that read | Not built. That is in doubt after a machine's loss. And a rank whose own get returns may then wait in MPI, at every restart |
| Let the coordinator lift the edge when it finds a cycle | Not built. It takes seconds, and cannot see a wait in MPI |
| A replay that did not wait, and differs | Its get first raised the mismatch at once. That would have broken models that catch it at the receipt. Now only a get that fails in a cycle does |
| A get that is refused | It first vouched too. The simulator's first dense seed found the mixed read |
| A vouch in a synced shard | It was at first answered unsynced. In a harsh seed a power cut took it, while the rank lived on and never said it again, so the edge stood for ever. The model's power cuts end every rank, and had missed that |
| A close right after a mismatch | It vouches for nothing: that is how a model exits |

## Launches

A vouch is worth something only beside the lives of the same start. The first idea was to ask at every join which of the other ranks still
live. But then a rank that puts and dies before a slow peer has first joined would make its saved step unreadable.

So the coordinator counts *launches*, and the lives of one launch need no proof of each other. A first launch withholds nothing, and sends no message.
An earlier life enters a launch by answering a question, not by having a connection, so no timeout decides anything (`dead_survivor`).

A supervisor's restart ends a launch. That was at first read only from the component's count of restarts, which a supervisor on one machine does
not raise. So a rank that had never joined entered the old launch, if it came first. The coordinator now also asks whether the launch's lives were replaced.

At a job's start each shard reports for its ranks that have yet to join. If all stopped level, nothing is owed, and the edge is gone after one
round of reports. That is usually over before the first put. A long replay changes the coordinator's record only from the edge on.

The wait graph first led from a reader through any waiting rank that the coordinator had yet to hear of. A harsh seed then gave a false `Deadlock`,
while that rank's answer was held up by a partition. It now leads only through a rank that waits in a get, and whose own holder says that it still owes.

If a model was killed and started by hand while its brokers ran, a rank that had yet to join passed for one of the killed launch
(`half_joined`), and a rank that had finished was not awaited. The missing fact was which start a process belongs to. `srun` and Open MPI's `mpirun` name each start in
their variables, so a rank now gives that name as it joins, if the launcher has started at least as many processes as the component has ranks. Another name begins a launch,
in which a finished rank is awaited too (`start_unheeded`, `finish_outlives_start`).

**Limit.** Ranks that a shell starts one by one have no such name, and MPICH's `mpiexec` puts none into the environment. A slow rank whose peer has crashed for good then makes the
same calls as the first rank of a new start, and must have its step read. `vouching/03` is an expected failure beside that test.

An edit carries the first withheld put over to the new ranks. It was at first refused instead, which stopped a run whose rank had only joined, and had then been stopped.

## Five mixes that a second reader found

Each gave a mixed frame with real ranks, and has a test in `tests/runs/test_vouching.py`.

| How | Now |
| --- | --- |
| A replay with `wait=False` differed. Before it raised, a new put of another output, or a get without checkpoints, vouched for it | A rank says nothing while a replay in flight may raise. What it has passed meanwhile is told with the answer |
| A rank caught `ReplayMismatch` and closed, as C and Fortran models do. That vouched for its other outputs | A close that breaks off a replay vouches for none |
| A model with checkpoints asked `next_time(output)`, as for its log, made a get, and replayed | A get that an earlier life has made vouches only up to the first put after its time. Vouching for less could hang a model whose put precedes its get, and which then waits in MPI |
| An edit left one rank, which needs no vouching, and the withheld step was served | The edit begins a launch, and a single rank that has launches vouches too |
| A restart spared a detached rank, and the coordinator asked only whether that rank was replaced | It asks up to the first rank that has not detached |

A model without checkpoints whose step is a get and then a put repeats that get before it replays the put. The get vouched for the put, so a frame could mix two lives
(`repeat_vouches`). A read that an earlier life has made needs no withheld put, so that get need not vouch in order to return. It now vouches as it does with checkpoints: only
after `next_time(output)`. The price falls on a rank that repeats a get, leaves out a saved put without asking, and then waits in MPI. Its peers wait, and the wait names it and the remedy.

A later reader found a sixth. A rank caught `ReplayMismatch`, asked `next_time(output)`, as for its log, and closed. The question made the close
look like the end of a finished replay, so it vouched for the put that had raised. Letting only a put or a get vouch
for it took one line, and was undone. A model whose last put differed then had no way to let the saved step stand, and its readers raised
`PeerLost`, as the simulator's dense seed 0 showed. So there is now a call by which a model says so, `vouch()`, and a close after a mismatch vouches for nothing.
A model that lacks the call stops its readers only where a frame would have mixed two lives. Vouching at the close if `next_time` had reached
`run.end` would have spared that model, but left the wrong answer at a run's last step.

## An open bug: a rank that nobody reads

`vouching/01`. The edge belongs to a whole component. So a rank that was ahead, has joined again and makes no call holds up the reads of its peers'
new puts, and then those puts, even if no reader needs its cells. 0.7.0 went on. The waiting calls raise `PeerStalled` after `timeouts.stalled`, and
name the rank. Repeating its last put, or closing, ends the wait. `tests/known_issues/test_idle_ranks_after_a_restart.py` shows the wait and the error.

No fix was tried. The edge would have to depend on which ranks each reader needs, also for a guest that comes later, and that changes `protocol/edge.m`.

## After an unclean end

Every rank joins anew after a power cut, so the same rule applies, with no digest involved. `withheld_from` is part of a shard's state, and goes
back with the puts that it covers. `edge_power_cut` checks that. The edge does not cover a step that was read and then lost on every shard. [Horizons](horizons-in-place-of-digests.md)
do.

## Checked

- `protocol/edge.m` and `protocol/vouch.m`: eight configurations hold, and sixteen variants fail. With two steps and two restarts together, the search had not ended after three minutes.
- The simulator's referee follows each model's attempts (`tests/simulator/attempts.py`). It judges a restart only if no rank of that component has restarted alone before.
- `tests/simulator/test_vouching.py` loses each holder and the coordinator while an edge stands, for bundles, packets, a lagged mean and regrid workers.
