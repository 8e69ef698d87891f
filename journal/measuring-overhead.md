# Measuring overhead

Overhead is the wall time beyond the same run with a free coupler. Nobody can run that coupler, so its
time has to be known by construction.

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

## The demo's method in full

A field is a constant times a sum of three fixed patterns, whose coefficients change with the step. One
pattern differs in every cell, and no step repeats another. A `clock` field holds the model time.

On the built-in grids each rank regrids the patterns once, with its own area formula and none of
Gridlink's weights. In every read it then checks:

- each value, to 1e-12 of its field's size;
- which cells are missing, and `frame.window`;
- the fractions of one field, a different one each time.

A model's step is its put and gets, a fixed amount of arithmetic, and a global sum among its ranks. Each
machine calibrates the arithmetic so that a step takes about `--step-seconds`, however many ranks share its cores.

**Overhead** is the wall time beyond that of the same steps with a coupler that does nothing. Machines drift,
so the two take turns: for every twelve coupled steps the models take six free ones, or three at the local size. A free step checks the
last frames again, so checking never counts as coupling. Checkpoints and restarts do count. What brokers and
consumers do during the free steps slows those too, so read the processor time beside the overhead.

## The default demo on a small host

It prints 20 to 40% on two to eight cores. With 48 steps on four cores of a busy host, the ranks and brokers took about
100 ms of processor time in a step of 0.2 s, on cores that the models fill. Each checkpoint waited 270 to 600 ms for the
disk, which is about 35 ms a step. With steps of 2 s the overhead was 15%, while other programs kept those cores busy.

A longer default step would print a smaller figure for the same cost, and make the demo take four minutes. So the
step stays, and the summary says where a large overhead comes from.
