# Measuring overhead

Overhead is the wall time beyond the same run with a free coupler. The target is 2%, so the method must be good to about
half a point. This is the third method; the first two are at the end, and every overhead in the journal's other files from before
0.6.0 is by one of them.

## The problem

The second method timed fixed arithmetic, in blocks of twelve coupled and six free steps. With a mere barrier in place of the
coupler it reported 5.6 and 10%, and two equal runs gave 2.7 and 9.2%. A core's speed drifts between blocks. Free steps had no sum
across the models, so the coupled ones alone paid for waiting for the slowest. And what brokers and consumers did after a block slowed
the free steps: that cost was missed, and then subtracted too. It gave 4.4% of 1.9 s for 960 ranks on one host, with 0.4.0.

## The method

| Part | Why | What it costs |
| --- | --- | --- |
| Work is a quota of the thread's processor time | In a trial, its spread fell from 11% to 0.3% | It hides cold caches, so the arithmetic done is reported too. That figure is good only to 1 to 4 points |
| Every step ends in a sum across all models | Both kinds of step wait for the same ranks | No model can run ahead. One may restart alone, so the models' roots have a tree of their own, and give it up when one leaves |
| Steps are timed at the sum's root, before it answers | On crowded cores, when a rank wakes depends on what the others do next | |
| Rounds of four coupled steps and three controls, in random order | Drift cancels within a round | The demo lasts twice as long as its coupled steps |
| Settling steps follow the coupled ones, and their excess is the coupler's | Folds, disk writes and the archiver outlast their step | Background work has more time to finish than in a real run |

The sum carries the coupler's processor time, so all ranks agree when it has settled: at no more than 1.5 times its median in the
controls, or after 24 steps. The factor was not tuned.

Rejected without being built:

- **Single coupled steps in random order.** Each needs its own settling step. For equal noise in all steps, that takes 2.3 times as long
  for the same interval. It would also spread the three steps of writing ahead over fifteen, and so flatter checkpoints.
- **A fixed number of settling steps.** An archiver's day outlasts one short step, and several in every round would waste most of the run.

The interval is Student's, over rounds. Rounds with a checkpoint are a stratum of their own, since their share is fixed. With a single
checkpoint its variance is unknown, so it counts as chance: 48 steps of 960 ranks gave 15.9 ± 7.4%, while the null control read −0.03 ± 0.41.

**What it leaves out.** Ticks and progress threads run in free steps too. With 960 ranks they take 0.5 to 0.6 processor seconds a second,
which is 1.6 to 1.8% of 32 cores. Whether that delays a step depends on spare cores, so it is printed beside the overhead, and not added to it.

## Does it read known costs?

`python -m benchmarks.working barrier` and `deferred`, on 32 virtual AMD EPYC cores. All three runs are shown, in percent. `deferred` is the
barrier, and a thread that burns 2% of a step one step later, so that a quarter of it falls after the coupled steps.

| Stand-in | Ranks; steps | Overhead | Null | Known 2% |
| --- | --- | --- | --- | --- |
| Barrier | 24; 48 of 0.2 s | 0.14 ± 0.31, 0.28 ± 0.10, 0.22 ± 0.03 | 0.21, 0.03, 0.01 | 2.01, 2.13, 2.09 |
| Barrier | 32; 64 of 0.2 s | 0.5 ± 1.5, 0.9 ± 0.9, 0.8 ± 1.2 | 0.37, 0.32, −0.07 | 2.64, 2.10, 2.45 |
| Barrier | 960; 16 of 1 s | −0.6 ± 1.5, 0.1 ± 0.8, −0.1 ± 0.6 | −0.57, −0.02, −0.50 | 1.04, 2.06, 1.14 |
| Deferred, bound to cores | 24; 32 of 0.2 s | 3.4 ± 1.7, 2.7 ± 0.3, 2.7 ± 0.3 | −0.47, 0.06, −0.03 | 1.80, 2.16, 2.09 |
| Deferred, bound | 32; 32 of 0.2 s | 1.5 ± 6.5, 2.1 ± 1.6, 2.4 ± 2.4 | 0.95, −1.42, −0.03 | 2.61, 0.24, 1.62 |
| Deferred, not bound | 32; 64 of 0.2 s | 10.4 ± 2.9, 12.1 ± 1.6, 10.3 ± 3.1 | 1.81, −1.31, 1.06 | 1.75, 1.18, 1.83 |

On 24 ranks `deferred` took 2.1% in processor time, and the barrier adds 0.2, so 0.4 of its 2.7 is unexplained. A step waits for the
rank that paid most, which may be the reason.

A wrong guess: that burning 2% of every core costs 2%. Unbound, it read five times that. Probably the scheduler leaves two ranks on one core
for a while; the burner's blocks were made larger at the same time, so the cause is not proven. The demo's ranks are not bound, so its default
size may pay the same.

With 960 ranks and the real coupler, the known 2% read low: 1.2 to 1.9 in five runs, and 0.2 ± 2.8 in a sixth on a busy host. The null read −0.4 to 0, and −1.0 in the sixth.

**Half a point is shown only for the stand-ins and the controls.** The one run with the real coupler and three checkpoints
(`gridlink demo --full --steps 144 --step-seconds 1`) was ended after 430 s with no result, on a host that withheld a quarter of its cores' time.

## The critical path

`benchmarks.critical_path` needs no rounds. Each rank has a core, so a step without a coupler is its longest quota and 0.8 ms of barriers.
That is timed before any broker starts, so the cost of idle brokers counts too.

## The first method: models that sleep

Its free run's time was known by construction.

| Compute times | The free run's length | Why not, or why |
| --- | --- | --- |
| Random for each rank and step | The critical path through the schedule | The sum of each step's slowest rank overstates it, because a rank waits only for its partners, and so hides overhead. The true path needs the schedule, which for grids from files only Gridlink knows |
| Fixed for each rank, one slowest | Steps × its time | Exact, but only that rank's own calls count, on idle cores |
| Fixed, half the ranks slowest | Steps × their time | Exact for any schedule, and half the ranks still fire at once. Chosen |

The clock starts at a common moment after the first exchange. Ranks finish planning seconds apart, and
without that start the early ones would have slack that swallows the cost of many steps.

Filling and checking one step of `gridlink demo --full` takes about 0.46 core-seconds, or 14 ms on 32 cores: a third of
the 2% target. Done straight after the get it would take cores from ranks that are still exchanging, so
it is done in the middle of the sleep.

A wrong guess: that the longest round trip of a step is about that step's overhead. The dense run on a
loaded host had a p50 of 270 ms with 167 ms of overhead a step, since a different rank is unlucky each
time. The failover benchmark first subtracted the usual exchange from each step and got negative
stalls. It now reports the longest exchange as it is.

The default demo first kept the full grids and dealt them over fewer ranks. On two cores that took
5.8 GB in all and showed 58% overhead, since the checks outlasted the step. It now shrinks the grids
with the ranks: 1.1 GB and 12%, in single runs on a busy host.

## What the demo checks

A field is a constant times a sum of three fixed patterns, whose coefficients change with the step. One
pattern differs in every cell, and no step repeats another. A `clock` field holds the model time.

On the built-in grids each rank regrids the patterns once, with its own area formula and none of
Gridlink's weights. In every read it then checks:

- each value, to 1e-12 of its field's size;
- which cells are missing, and `frame.window`;
- the fractions of one field, a different one each time.

## The default demo on a small host, by the second method

It prints 20 to 40% on two to eight cores. With 48 steps on four cores of a busy host, the ranks and brokers took about
100 ms of processor time in a step of 0.2 s, on cores that the models fill. Each checkpoint waited 270 to 600 ms for the
disk, which is about 35 ms a step. With steps of 2 s the overhead was 15%, while other programs kept those cores busy.

A longer default step would print a smaller figure for the same cost, and make the demo take four minutes. So the
step stays, and the summary says where a large overhead comes from.
