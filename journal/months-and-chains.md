# Months, and jobs that end at a cut

## The problem

Periods were fixed numbers of seconds. A Gregorian run had to write restart files daily, and an ice sheet's "365d" mean
drifted through the seasons. A job could end at a chosen time only by an edit of `run.end`. A chain whose jobs were too
short to reach a checkpoint submitted itself for ever.

## Months

A period is an `int` or a `Months`, and `config/times/periods.py` finds the due times of both. `Months` has the operators
`+`, `-`, `%` and `*`, so a fixed period still costs plain integer arithmetic. `next_due` takes 0.15 to 0.2 µs for a fixed
period, and 0.3 to 0.5 µs for months, in the first year or after 300,000 (the best of 15 × 300 calls, with warm caches).

Days are counted in integers. cftime counts microseconds in 64 bits, which ended a glacial run's archive in the year
292,000. It now only holds a date's parts; making one takes 47 µs. The same limit struck dates given to `put`, dates in
the run file, and a stand-in's yearly cycle, so they share that code.

A plan divides each total by a fixed count of steps. So a window of months is scaled to two steps as it ends, and plans
and kernels know nothing of calendars.

What went wrong:

- The operators let wrong code pass the type checker. Flow control took `held_from(0)` once, and added it to each
  cursor as an offset. With months that is off by days. `>` and `//`, which stood for "the longest month", hid a like
  slip in keeping cuts, and were removed.
- A shard's stored `cut_period` stayed an `int`. Every test of the arithmetic passed, and every real run with monthly
  checkpoints hung, since no holder could decode its partner's snapshot.
- Typing the digest log's period as at least 1 made it skip the records that have 0 there.

## Where a job ends

The ranks must learn the end before their first step. Only the last option was built.

| Option | Verdict |
| --- | --- |
| The supervisor stops the models when it sees the cut | They have run past it by then, and never close their own files |
| The launcher edits the stored `run.end` | It needs the last cut before any broker runs. Under `--share`, most machines cannot know that |
| Each supervisor works it out, and sets a variable | A late machine or a spare sees a later cut, and so another end |
| The coordinator settles it once, and tells each rank as it joins | Chosen: one request for each supervisor, and one field in the run's record |

A rank sees the job's end as `run.end`, so the archiver, recordings and the compiled interfaces needed no change. The
record is cleared when the run is stopped. A model with no command could join before the end is settled, so `--for`
refuses it.

## A chain that gains nothing

A model that takes its checkpoints at the top of its loop takes none at the job's end. If that leaves the job with no
new cut, the coordinator refuses the model's exit, which every launcher hears. If the job has passed an earlier cut, the
chain goes on from there.

A job that is cut short is judged by `gridlink run`, which notes in the folder how far the checkpoints have got. The
first limit was two idle jobs in a row. But a monthly job that loses a node is idle too. If 2% of 1,200 jobs do, two in a
row come in about 40% of centuries, and three in 1%. So the limit is three. Machines under `--share` keep no such count.

## The checks

- `tests/almanac.py` finds due times and windows by walking through cftime's days, with no code of Gridlink.
- The simulator's `--months` makes a day last one step. Its outputs stay daily; monthly ones are tried on real
  processes, by `tests/chaos/test_months.py`.
- `CHAIN_MONTHS=36 pytest tests/launch/test_slurm_months.py` runs 36 Gregorian jobs on Slurm, with a yearly ice sheet, 20
  killed ranks and a lost node. With and without `together`, all 324 restart files and the archive's 36 monthly means had the bits
  of an unbroken run.

## In combination

About 180 random chains mixed calendars, lags, reductions, merges, `between` and an archiver with edits, rewinds,
branches, crashes and power cuts. Some began under 0.5.0. Each put set a column of its own, so a frame showed which puts
it held, of which history, and with what weight. They found no wrong value, but these faults:

| Fault | Cause |
| --- | --- |
| With `run.begin` between two puts of a yearly output, no put or checkpoint succeeded | The stream began at `begin`, which only a fixed period must divide |
| Once that was mended, such an output lost the cuts before its first put, if it was read with `between` | Its copy was made for a cut before the run's beginning, and so was empty |
| After an edit, a new input skipped its first reads, and a new field was absent, for up to a period of another output | A put that was made ahead counted as its model's time |
| After `--remask`, repeating the put that was made ahead ended the job with `ReplayMismatch` | Only a rewind let it differ |
| Daily reads between monthly puts could have no lag, which a two-way coupling needs | A needless refusal: the brokers' reads of such an input are monthly |

One case stayed, and was [fixed later](bugs/k63-sum-counted-twice-after-an-undo.md): a retimed sum that was read before its
edit was undone.
