# Cuts: rewinding, branching and editing

## The problem

Veros restarts to 3e-11, so one kill ended a run with `ReplayMismatch`. A model that blew up after a good checkpoint could not
be fixed and resumed, since its NaN had been saved and the first bytes stand. No edit of the run file was accepted.

## What a cut keeps

| Option | Cost | Verdict |
| --- | --- | --- |
| Every step since the oldest cut | For Halvard with daily checkpoints, 96 steps of 180 MB | Rejected on arithmetic |
| Pin totals in the fold, and pieces in the release | The far holder folds at its own pace, and may be told to release a window that it has not folded | Rejected: a failover would lose the cut |
| **Copy each feed when its puts reach a multiple of the checkpoints' common period** | One remainder for each put. The copy shares its blobs | Chosen |

The copy is right however far its holder has folded. A fold also ends at a cut, so the copy soon holds one total and no pieces.
With a lag longer than the interval, a consumer can pass a cut before its producer gets there. So a release stops at what the next cut needs.

A producer cannot know which times will become cuts, and one component may never checkpoint. It keeps six undecided ones and drops the
oldest. So a rewind asks the shards what they have, and does not trust the coordinator's list.

## One record

Changing every component's record, and every roster, takes several etcd transactions in a large run. Instead the run's record lists the
cut of each rewind. Component records, rosters, shard states, bequests, archives and recordings each store how many they have heeded, and
apply the rest when they are read. On a stopped run the command writes that one key.

Through the brokers the same record also begins a generation. Two races had to be closed: a holder that has heard must stop serving
before its own next epoch, or its old cursors release the new history's steps; and one that has not heard must not let a new rank attach.

`replay = "rewind"` waits for a mismatch, and does not rewind at every crash. A model that happens to restart exactly loses nothing,
and the next job of a chain needs no rule of its own.

## Edits

An edit goes the way of a change of ranks: the old ranks' pieces and totals are written out, and each new rank cuts its own. The
new rank also converts them, matching planes by field, weight and level. Converting in the launcher was the first plan, but a second edit
before any rank had joined would then have had to convert the bequest too.

A frame from before an edit needs the old fields. A second coupling for each old version would have needed its own cursor, credit and
plan, and a dispatch in every call of the link. So one coupling serves the fields of all versions, and the assembler picks. The price is that a removed
field is still regridded until the next edit, if any kept read or cut needed it. A field that is removed from the output is lost to such frames at once.

Three first choices were wrong:

| First choice | What it did | Now |
| --- | --- | --- |
| A version that only a rewind could reach kept just the fields that cost nothing | After two edits and a rewind, a lagged frame lacked a redefined field: 3 of 50 generated runs | A version is kept whole while a window spans a kept cut, and is then dropped |
| Old frames kept their units | A model that now expects degC was given K for its first steps | They are converted. If no factor does it, the edit is refused |
| The next `up` moved an edit back to the cut, by carrying the run over again | It needed `down` and a shared folder, so a live rewind left old fields in the new history | The stored run counts the rewinds that it has heeded, like every other record. Each broker and rank applies the rest (`config/history.py`) |

The parts of a merge share their versions, and the merged window picks one, so that every part gives every field.

## How it is checked

`tests/simulator/test_rewinds.py` and `test_edits.py` crash or pause a broker, or cut the power, at each message from the command's first
until every rank has made a step. Every value names its field and its history. The first version stopped at a fixed 230 messages, when there are
about 300, so the sweep now finds its own end. The edits' referee first took the edit's time from the holders' memory, and was wrong: one holder may have a put
that never returned, which the carryover rightly leaves out. It now requires a time after every put that returned, and no later than the next after those that began.

`tests/runs/test_killed_halfway.py` kills the commands themselves at each change of a file: 13 for a rewind, 57 for a branch and 69 for an edit.
`python -m tests.chaos.rewinds` does so at random in a real run of models that restart only to round-off.

## Figures

`python -m benchmarks.rewind`: 977 ranks, 60 brokers, 5 GB on disk. Each figure is one run, on 24 cores with a load of 80 to 300 from other work.

| `rewind` | Seconds |
| --- | --- |
| Stopped | 1.2, 1.4, 1.4 |
| Through brokers that have just started, as first written | 31.3; once 13.5 with 2.5 GB |
| The same, asking each shard where it now is | 1.9, and 3.8 with nothing in the page cache |
| And with the source answering before its epoch is active | 2.1, 2.2, 2.4, and 3.1 with nothing in the page cache |

The first guess was that the brokers were still reading their disks back. In truth the command asked each shard at the place that it had when
the command began, and slept half a second before looking again: sixty times. The early answer gains nothing that shows here. It stays since it frees
the command from the size of the backlog, which a test with stuck disks shows. A branch took 6.7 s, with 2.5 GB.

That load hid the exchange time at full size: the medians before and after were 62 and 1,001 ms, 870 and 650, and 108 and 289. The benchmark at first also
compared warm steps with a job's first ones, and showed 2 to 29% more processor time after the rewind in all four runs that measured it. With both warmed up, at a tenth of the size:

| Three runs | Before | After |
| --- | --- | --- |
| Exchange p50, ms | 17, 28, 14 | 14, 22, 16 |
| Processor in the ranks, ms a step | 115, 121, 89 | 108, 113, 106 |
| In the brokers | 83, 90, 61 | 76, 82, 73 |

## Guests that have left

Each cost 12 kB for ever on the coordinator and on its holders, and 3 kB on any other broker. Most was its ended session, with its connection. The rest
was its spec and footprints. Removing their keys would have been flat, but a broker that missed both the detach and the removal would wait for the guest for ever, and a name
could be given again while some disk still had its cursors. So the records are replaced by one shared stub, eight departures later, when no plan is still using them.
About 1.3 kB stays on the coordinator, and under 1 kB elsewhere.
