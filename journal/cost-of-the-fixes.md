# What the fixes after 0.4.0 cost

`python -m benchmarks.exchange CASE --steps 40`, on an idle 32-core machine. 0.4.0 and e2735e7 took turns, three runs
each. The figures are the median of the runs' p50, and their range.

| Case | 0.4.0 | With the fixes |
| --- | --- | --- |
| `blocks` | 36 ms (35 to 40) | 73 ms (70 to 75) |
| `blocks --out` | 38 ms (37 to 39) | 95 ms (93 to 97) |
| `disk` | 145 ms (134 to 185) | 208 ms (197 to 229) |

The brokers' system time in `blocks` rose from 117 ms to 361 ms.

At 5097ca1, with 60 steps, `blocks` took 58 ms and `blocks --out` 82 ms. The likely causes up to there are that each get
sends its cursor, that `out=` copies, and that a synced get waits for both disks. Since then, each put waits for its
digest to be on a disk (`known/12`), and each get for far to confirm its life (`record/09`). The fixes were not timed one by one.
