# A long survey no longer silences the coordinator

**Problem.** A survey is worked through in one turn. With 2,000 machines of 128 ranks, that took 9 s during a stall. A broker passes for dead after 1.1 s of silence, and a coordinator is replaced after a few.
The aim was a turn of 0.25 s.

The figures are processor time with `benchmarks.scale_coordinator`'s stand-ins, once each on a busy host. They leave out decoding, and each rank is reported once, where a real run reports it twice.

| | A status, s | One in a stall | The longest silence |
| --- | --- | --- | --- |
| 0.7.0 | 3.9 | 9.0 | 9.0 |
| An input's first read is worked out once, and the walks give signs of life | 2.3 | 7.8 | 1.6 |
| The garbage collector waits for the survey's end | 1.9 | 5.7 | 0.62 |

**The aim is missed: the turn is still 5.7 s.** The coordinator is no longer replaced for it, but its own machine's calls that need Python wait, and so does any failover.
What is left of the silence is sorting, and encoding a status of 63 MB.

The roofline is the design. A stall costs 22 µs for each of 256,000 ranks, and Python cannot do that in 1 µs. With a report for each *range* of like ranks there would be about 2,000 of them, and 0.05 s.

| Option | Why it was not built |
| --- | --- |
| Brokers report ranges of ranks | It is the right design. The wait graph, the policy, hangs, stragglers and `status --json` all read single ranks, and times and idle seconds differ in each. All would change together |
| Spread one survey over many turns | The records may change between them, as by a rewind or a guest's leaving. Each walk would need a copy, or a rule for that |
| Work on another thread | The same, and it would still hold the interpreter's lock |
