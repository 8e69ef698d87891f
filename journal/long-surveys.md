# A long survey no longer silences the coordinator

**Problem.** A survey is worked through in one turn. With 2,000 machines of 128 ranks, that took 9 s during a stall. A broker passes for dead after 1.1 s of silence, and a coordinator is replaced after a few.
The aim was a turn of 0.25 s.

The figures are processor time with `benchmarks.scale_coordinator`'s stand-ins, once each on a busy host. They leave out decoding, and each rank is reported once, where a real run reports it twice.

## First: signs of life

| | A status, s | One in a stall | The longest silence |
| --- | --- | --- | --- |
| 0.7.0 | 3.9 | 9.0 | 9.0 |
| An input's first read is worked out once, and the walks give signs of life | 2.3 | 7.8 | 1.6 |
| The garbage collector waits for the survey's end | 1.9 | 5.7 | 0.62 |

The turn was still 5.7 s. The coordinator was no longer replaced for it, but its own machine's calls that need Python waited, and so did any failover.
What was left of the silence was sorting, and encoding a status of 63 MB.

The roofline is the design. A stall costs 22 µs for each of 256,000 ranks, and Python cannot do that in 1 µs. With a report for each *range* of like ranks there would be about 2,000 of them, and 0.05 s.

## Then: many short turns

| Option | Verdict |
| --- | --- |
| Brokers report ranges of ranks | Not built. Only this would lessen the work. The wait graph, the policy, hangs, stragglers and `status --json` all read single ranks, and times and idle seconds differ in each. All would change together |
| **Spread one survey over many turns** | Chosen. The records may change between them, as by a rewind or a guest's leaving, so it needs a copy and a rule |
| Work on another thread | Not built. It needs the same, and would still hold the interpreter's lock |

A *walk* (`cluster/walks.py`) is a generator that counts its items, and a turn takes 20,000 of them. It counts items and not time, so the simulator stays repeatable. A small run's survey still ends in the turn that began it.

A survey reads a snapshot of the records and of the ranks' lives. Its errors, detaches and ends of cuts all come in one turn. If the run was rewound or began a new generation meanwhile, they are dropped, and
whoever asked for a status gets the next survey's. Any other change only makes the survey older, as a slow broker's answer already could.

Each row adds to the last. They are single runs, at loads of 60 to 180, and show the longest turn in seconds.

| | Set-up | A status | One in a stall |
| --- | --- | --- | --- |
| Before | 0.5–1.2 | 1.5–1.9 | 3.4–5.1 |
| The survey is a walk, and a status's ranks are encoded in pages | 0.37 | 0.15 | 0.19 |
| A commit's broadcast and answers are a walk too. No batch leaves until it ends | 1.06 | 0.18 | 0.18 |
| The same, with a broker's threshold for collecting garbage | 0.19 | 0.20 | 0.22 |
| Pages are deflated, from 66 MB to 1.5. Answers are freed one by one | 0.29, 0.14, 0.18 | 0.13, 0.18, 0.14 | 0.10, 0.11, 0.11 |

The fourth row changed the measurement, and not the product. The probe had run with Python's default threshold, which no broker has, and its stand-ins keep their queued messages in the coordinator's heap.
The 1.06 s were one full collection. The stand-ins now set the broker's threshold themselves. A first try, to make their claims lazily, left nine such collections of 0.25–0.5 s.

**The aim is met for surveys, and not in every set-up.** Of 13 runs near the last row, set-up's longest turn was 0.14–0.38 s in 12, and 0.73 in one.

The price is more work in all. A stall's survey takes 7–10 s of processor time, where it took 3.5–5, and a status 3 s where it took 1.6–2. The garbage collector is off for that long.

The benchmark's other phases showed a worse turn than any that the probe looks at. A resumed run answered all 2,000 launchers that it had held in one turn, of 2.1–2.8 s. That is now a walk too.
These phases still miss the aim. In the last run, at a load of about 75, the longest turns were 0.53 s in a resumed start, 0.58 in a restart, and 0.90 at a job's end, where the first launchers are judged by the last survey.

The simulator's runs are too small to reach these paths. So 600 fresh seeds were run with five items to a turn, and none failed.
