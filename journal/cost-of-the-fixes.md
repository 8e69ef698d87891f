# What the fixes after 0.4.0 cost

`python -m benchmarks.exchange CASE --steps 60`, on an idle 32-core machine. 0.4.0 and 5097ca1 took turns, three runs
each. The figures are the median of the runs' p50, and their range.

| Case | 0.4.0 | With the fixes |
| --- | --- | --- |
| `blocks` | 36 ms (36 to 43) | 58 ms (56 to 62) |
| `blocks --out` | 36 ms (35 to 43) | 82 ms (79 to 88) |
| `disk` | 151 and 156 ms; one run passed the limit | All three runs passed the limit |

The limit was 22 s for a run, with its set-up. The brokers' system time in `blocks` rose from 121 ms to 284 ms.
The fixes were not timed one by one. The likely causes are that each get now sends its cursor, that
`out=` copies, and that a synced get waits for both disks.
