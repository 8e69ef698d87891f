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

## With digests on both disks

The same at 7a6b932, with `python -m benchmarks.whole_job` too. The host was busy during the first run of each, which gave most upper ends.

| Case, ms | 0.4.0 | With the fixes |
| --- | --- | --- |
| `blocks` | 37 (35–51) | 72 (68–77) |
| `blocks --out` | 36 (35–48) | 97 (93–113) |
| `disk` | 157 (135–177) | 210 (207–214) |
| A step of the whole job, 977 ranks | 57 (52–69) | 109 (108–137) |

So the second disk and the confirmation in every get cost nothing that shows. The whole job takes 1.9 times as long as under 0.4.0.

## The last fixes

At 0238769, by the same method, a step of the whole job took 112 ms (110 to 126), and 54 ms (54 to 69) under 0.4.0. That is within the ranges above.
