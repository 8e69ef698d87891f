# Reads between puts

An emulator that puts every 6 h could not drive an ocean with a step of 30 min, unless the ocean kept two frames and
interpolated by hand. The run file refused any input that was more frequent than its output.

## Where the two puts meet

| Option | For 12 reads a put | Verdict |
| --- | --- | --- |
| The brokers serve each read from two pieces | 24 sets of rows sent and regridded | Not built. Feeds, bundles, packets and the courier all take a put to be in one read |
| Two hidden inputs, one period apart, as a merge's parts | 2 sets | Not built. One would need a negative lag |
| The brokers serve each put once, and the rank holds two frames | 1 set | Chosen |

So `InputSpec.every` stays the output's period, and only `gets_of` shows the model's. Brokers and edits see an ordinary
input, with two differences. They keep one more read, since a new process needs both frames again. And a model that
begins between two puts begins at the earlier read.

The model's own position is told as that of an `initial` file's reads is, so there is no new message. It is told after
the get, and the next get [waits until both holders have it](bugs/between-restarts-under-harsh-faults.md). `frame.repeated` goes
by the puts that were taken, and errs towards true. A new life may begin one get past the holders' position, since the last life may have died
before they heard. At first only the puts were checked, so it could skip up to two periods of gets.

## The put at a cut

A reader's checkpoint at midnight depends on the put at midnight. If a rewind forgot that put, an inexact producer would
make another, and the field would jump. An emulator, which puts t + 6 h and then takes its checkpoint, could not go on at
all. Under `recover = "together"`, every job would end past its cut.

So such an output is `ahead`: its cuts and the run's end fall one period later (`OutputSpec.boundary`). A producer that
puts after its checkpoint repeats that put, and the first bytes stand. The rule holds for `"hold"` and for lagged readers
too, which do not need it, so that one producer's loop suits every reader. At first a cut did not wait for that put, which
[was a bug](bugs/between-put-ahead-of-a-cut.md).

## Edits

An edit of such an input would leave the two frames with different fields. An output that became `ahead`, or ceased to
be, would look for its cuts' copies under other names. Both are refused, as is retiming another reader of that output.
Other ranks, and further fields in the output, need no new case.

## Cost

`python -m benchmarks.combining --steps 36`: 384 + 512 ranks, Halvard's grids and 20 fields each way, on one busy host
of 32 cores. The kinds take turns in one run. With a put at every twelfth step, and `"linear"` both ways:

| Run | Plain exchange, p50 | Between, p50 | Mean over plain's mean | Worst step over plain's p50 | Ranks' CPU, mean |
| --- | --- | --- | --- | --- | --- |
| 1 | 114.9 ms | 87.0 ms | 0.76 | 1.59 | 0.79 |
| 2 | 79.6 ms | 59.0 ms | 0.75 | 1.55 | 0.79 |

That is far from the floor, since eleven steps in twelve move no field. Each get takes the general way, asks far to
confirm its life, and writes its position through the log. These were not timed apart.
