# The step's figures

Each sitting was on a fresh virtual machine with 32 AMD EPYC cores. The latest come first. [Performance](../docs/performance.md)
has the commands, and the figures of I and later. Times are in ms, and every run is given, in order. No checked value was wrong.

## The figures of 0.8.0

P timed 82395c36, 0.7.0 (8ee006c2), YAC 3.21 and the first version (719f2f8) in turns, with O's driver and scripts, for 96 timed steps. YAC and the first version ran within 0.7.0's turns.
No turn was a warm-up. Neither earlier version has `lost_reads`, so their runs serve both the rows for `"accept"` and those for the default.

| Whole job | 0.8.0 | 0.7.0 | Over 0.7.0 | Over YAC | Side by side with YAC | Must | Aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| In a job, `"accept"` | 58.6, 59.9, 58.3 | 436.2, 396.8, 471.2 | 0.13 | 1.07 | 0.97, 1.09, 1.06 | 1.0: **missed** | 0.7 |
| The same, 128 ranks to a broker | 73.2, 72.2, 74.0 | Not timed | | 1.33 | 1.21, 1.32, 1.35 | 1.1: **missed** | 0.8 |
| In a job, the default `"fail"` | 82.8, 86.6, 86.5 | 436.2, 396.8, 471.2 | 0.20 | 1.58 | 1.37, 1.58, 1.58 | None | |
| `together` | 43.1, 44.4, 44.3 | 68.1, 60.3, 62.4 | 0.71 | 0.81 | 0.71, 0.81, 0.81 | 0.7: **missed** | 0.5 |
| `together`, 128 ranks to a broker | 52.1, 52.5, 53.6 | 89.0, 72.5, 76.3 | 0.69 | 0.96 | 0.86, 0.96, 0.98 | 0.85: **missed** | 0.6 |
| `together`, 29 ranks | 30.9, 30.4, 50.6 | 30.3, 29.9, 31.3 | 1.02 | 1.09 | 0.94, 1.12, 1.79 | 1.0: **missed** | 0.85 |
| Outside a job, `"accept"` | 43.2, 44.3, 45.0 | 111.2, 107.8, 107.1 | 0.41 | 0.81 | 0.71, 0.81, 0.82 | None | |
| Outside a job, the default `"fail"` | 67.9, 69.0, 68.6 | 111.2, 107.8, 107.1 | 0.64 | 1.25 | 1.12, 1.26, 1.25 | None | |

YAC took 60.5, 54.9, 54.9 with 977 ranks, and 32.7, 27.2, 28.3 with 29. The first version took 105.6, 104.0 and 100.6 outside a job. The default now takes 0.66 of that, and `"accept"` 0.43.

| `exchange small --steps 100` | 0.8.0 | 0.7.0 | Ratio of medians | The first version |
| --- | --- | --- | --- | --- |
| In a job, with `"accept"`: p50 | 6.09, 5.80, 5.73 | 44.07, 43.61, 40.37 | 0.133, so the must of 0.15 is met | Not timed |
| Its p99 | 8.77, 11.60, 9.32 | 72.73, 65.12, 61.62 | 0.14 | |
| Outside a job, with the default: p50 | 5.43, 5.45, 5.25 | 6.58, 6.35, 6.47 | 0.84 | 8.01, 8.15, 7.93 |
| Its p99 | 8.33, 7.28, 7.26 | 9.50, 8.79, 9.48 | 0.77 | 9.59, 10.01, 9.14 |

- **All five musts against YAC are missed.** [The step's targets](the-steps-targets.md) points to the profile, the roofline and the attempts for each.
- Since O, [the default reader](the-default-reader.md#the-causes) went from 112 to 87 ms in a job, and from 96 to 69 outside one. Nothing was changed for the other rows.
- One run of 29 ranks took 50.6 ms, on a quiet host. Its cause is not known.
- The cores waited 49, 3 and 3 s for the host in 0.7.0's turns, and 1, 2 and 1 s in the new code's. That first turn has YAC's slowest runs, and three of 0.7.0's.
- Not timed in P, for lack of time: forced packets, the critical path, and a job with checkpoints.

## Sitting O: before the default reader's fixes

O timed 53301f59, 0.7.0 (8ee006c2) and YAC 3.21 in turns, under N's driver, with 96 timed steps. YAC ran within 0.7.0's turns. No turn was a warm-up, but most of the machine's memory
was touched once before the first. [A patch](paths/timing-and-tracing-one-host.patch) has the scripts. 0.7.0 has no `lost_reads`, so its runs serve both the rows for `"accept"` and those for the default.

| Whole job | 0.8.0 | 0.7.0 | Ratio of medians | Side by side |
| --- | --- | --- | --- | --- |
| In a job, `"accept"` | 57.4, 59.1, 62.5 | 414.8, 399.6, 429.7 | 0.14 | 0.14, 0.15, 0.15 |
| In a job, the default `"fail"` | 101.3, 126.6, 111.8 | The same | 0.27 | 0.24, 0.32, 0.26 |
| In a job, `"accept"`, 128 ranks to a broker | 75.0, 76.0, 81.6 | Not timed | | |
| `together` | 44.2, 44.8, 47.8 | 63.1, 59.2, 66.7 | 0.71 | 0.70, 0.76, 0.72 |
| `together`, 128 ranks to a broker | 53.0, 56.9, 59.2 | 79.8, 67.0, 74.4 | 0.76 | 0.66, 0.85, 0.80 |
| `together`, 29 ranks | 30.9, 33.5, 29.1 | 31.6, 28.8, 30.6 | 1.01 | 0.98, 1.16, 0.95 |
| Outside a job, `"accept"` | 44.4, 47.9, 42.9 | 108.5, 102.7, 113.4 | 0.41 | 0.41, 0.47, 0.38 |
| Outside a job, the default `"fail"` | 96.3, 105.8, 90.1 | The same | 0.89 | 0.89, 1.03, 0.79 |

YAC took 57.4, 56.4 and 64.1 with 977 ranks, and 28.8, 28.2 and 30.2 with 29.

| Small cases | 0.8.0 | 0.7.0 | Ratio of medians | Side by side |
| --- | --- | --- | --- | --- |
| `exchange small --steps 100` in a job, with `"accept"`: p50 | 5.88, 5.71, 5.88 | 41.36, 38.67, 42.67 | 0.142 | 0.142, 0.148, 0.138 |
| Its p99 | 8.52, 7.60, 8.64 | 59.44, 66.63, 70.13 | 0.13 | 0.14, 0.11, 0.12 |
| `critical_path --steps 80 --together`: added p50 | 7.73, 9.05, 6.68 | 7.65, 7.21, 8.81 | 1.01 | 1.01, 1.26, 0.76 |
| Its p99 | 19.68, 22.35, 17.60 | 19.47, 17.40, 20.57 | 1.01 | 1.01, 1.28, 0.86 |
| Its ranks' processor time | 173, 190, 162 | 186, 173, 200 | 0.93 | 0.93, 1.10, 0.81 |
| The same with `--lagged --no-wait`: added p50 | 8.21, 5.89, 5.57 | 6.03, 7.31, 8.89 | 0.81 | 1.36, 0.81, 0.63 |
| Its p99 | 16.44, 16.91, 16.17 | 16.20, 18.86, 19.28 | 0.87 | 1.01, 0.90, 0.84 |
| Its ranks' processor time | 201, 183, 175 | 176, 194, 213 | 0.94 | 1.15, 0.94, 0.82 |

0.7.0's Python ran the new `critical_path`, and its own `exchange`.

| Measure | Over | Ratio of medians | Side by side | Must | Aim |
| --- | --- | --- | --- | --- | --- |
| In a job, `"accept"` | 0.7.0 in a job | 0.14 | 0.14, 0.15, 0.15 | 0.25: met | |
| Outside a job, `"accept"` | 0.7.0 with `together` | 0.70 | 0.70, 0.81, 0.64 | 1.1: met | |
| `exchange small` in a job, p50 | 0.7.0 | 0.142 | 0.142, 0.148, 0.138 | 0.15: met | |
| In a job, `"accept"` | YAC | 1.03 | 1.00, 1.05, 0.98 | 1.0: **missed**, within the noise | 0.7 |
| The same, 128 ranks to a broker | YAC | 1.32 | 1.31, 1.35, 1.27 | 1.1: **missed** | 0.8 |
| `together` | YAC | 0.78 | 0.77, 0.79, 0.75 | 0.7: **missed** | 0.5 |
| `together`, 128 ranks to a broker | YAC | 0.99 | 0.92, 1.01, 0.92 | 0.85: **missed** | 0.6 |
| `together`, 29 ranks | YAC | 1.07 | 1.07, 1.19, 0.96 | 1.0: **missed**, within the noise | 0.85 |
| In a job, the default `"fail"` | YAC | 1.95 | 1.76, 2.24, 1.74 | None | |
| The critical path, added p50 and p99 | 0.7.0 | 1.01 and 1.01 | Above | No worse: a tie | |
| Lagged, added p50 | 0.7.0 | 0.81 | 1.36, 0.81, 0.63 | 0.9: **not shown**, since the ranges overlap | 0.5 |

**Working models** had one run, the last of all, with no 0.7.0 beside it: `benchmarks.working --in-job --step-seconds 2 --steps 48`. Its one checkpoint came in the last step.

| Figure | Result | Must | Aim |
| --- | --- | --- | --- |
| Overhead, with its 95% interval | 3.0 ± 4.5%, and 23% at the p99 | 5%: **not shown** | 3% |
| The null control; the control with 2% more work | −0.4 ± 3.6%; −0.2 ± 4.6% | | |
| Processor time in ranks; in brokers | 1,349; 3,329 | | |
| Their sum, over the 10 s that 0.7.0 took on another day | 0.47 | 0.35: **missed** | 0.2 |

- The cores waited 3.5, 2.8 and 3.1 s for the host in 0.7.0's turns, and 1.8, 1.6 and **215** s in the new code's. Of those, 214 s fell in the 226 s of the working models. No other case lost more than 2 s.
- So the overhead needs 96 steps on a quiet host. This run could not even see its own control of 2%.
- A disturbed run had suggested that the critical path went from 9.4 to 15.4. That did not repeat.
- **The default reader doubles the step,** in a job and outside one. [Its entry](the-default-reader.md#the-product-is-slower-than-the-trial) has the suspects.
- A job adds 14 ms to `together`'s step with 16 ranks to a broker, and 19 with 128. [The cores are 96% busy](where-the-time-goes.md#the-third-table-in-a-job-on-one-host), so only less work can shorten it.
- Not timed in O: a job with checkpoints and no work, `"prevent"`, forced packets, the critical path with the default reader, the bindings, failover and `benchmarks.wide`.
- A first start gave no figure. Its trial of YAC had 60 s, and YAC needs 45 to 58 s even for 29 ranks, nearly all outside the timed steps.

## Sitting N: before the logs of puts

N timed 6496d097, 0.7.0 (8ee006c2) and YAC 3.21 in turns, and no turn was a warm-up. All three ran under one separate driver of `benchmarks.whole_job`'s job, with 96 timed steps.
YAC ran at the end of 0.7.0's turns. 0.7.0 has no `lost_reads`, so its two rows outside a job are the same runs.

| Whole job | 0.8.0 | 0.7.0 | Ratio of medians | Side by side |
| --- | --- | --- | --- | --- |
| `together` | 44.8, 46.2, 51.1 | 95.7, 58.2, 60.8 | 0.76 | 0.47, 0.79, 0.84 |
| In a job, `"accept"` | 359.6, 438.7, 463.4 | 390.6, 421.6, 435.7 | 1.04 | 0.92, 1.04, 1.06 |
| Outside a job, `"accept"` | 48.1, 51.0, 50.6 | 108.5, 108.1, 112.1 | 0.47 | 0.44, 0.47, 0.45 |
| Outside a job, the default `"fail"` | 137.7, 145.9, 151.1 | The same | **1.34** | 1.27, 1.35, 1.35 |
| `together`, 128 ranks to a broker | 50.4, 54.5, 57.5 | 74.4, 73.5, 75.7 | 0.73 | 0.68, 0.74, 0.76 |
| `together`, 29 ranks | 30.1, 33.2, 34.5 | 33.8, 31.2, 33.5 | 0.99 | 0.89, 1.06, 1.03 |

YAC took 53.8, 55.9 and 58.5 with 977 ranks, and 35.5, 29.7 and 31.1 with 29.

| Measure | Over | Ratio of medians | Side by side | Must | Aim |
| --- | --- | --- | --- | --- | --- |
| In a job, `"accept"` | 0.7.0 in a job | 1.04 | 0.92, 1.04, 1.06 | 0.25: **missed** | |
| Outside a job, `"accept"` | 0.7.0 with `together` | 0.83 | 0.50, 0.88, 0.83 | 1.1: met | |
| `together` | YAC | 0.83 | 0.83, 0.83, 0.87 | 0.7: **missed** | 0.5 |
| `together`, 128 ranks to a broker | YAC | 0.97 | 0.94, 0.97, 0.98 | 0.85: **missed** | 0.6 |
| In a job, `"accept"` | YAC | 7.8 | 6.7, 7.8, 7.9 | 1.0: **missed** | 0.7 |
| `together`, 29 ranks | YAC | 1.07 | 0.85, 1.12, 1.11 | 1.0: **missed**, within the noise | 0.85 |

- The cores waited **96**, 2 and 3 s for the host in 0.7.0's turns, and 1, 1 and 2 s in the new code's. That probably explains 0.7.0's 95.7, which was the first run of all.
- Puts in a job were still synced. [The logs that ended that](rings.md) came later.
- **The default `"fail"` is a third slower than 0.7.0, in every turn.** [Its cause](horizons-in-place-of-digests.md#what-it-costs) is probably the call to near in each get, which also keeps the get from being native.
- Not timed in N: a job with 128 ranks to a broker, `"prevent"`, forced packets, `exchange small`, the critical path, working models, the bindings, failover and `benchmarks.wide`.
  The figure for forced packets was then that of [the native calls' entry](native-calls.md#gets-that-gave-up-on-their-packets).

[Sixty separate machines](where-the-time-goes.md#against-070-on-the-same-machines) showed less processor time than 0.7.0, but no shorter step.

## The figures of 0.6.0

K timed 32c2f0a and 0.5.0 in turns. L timed ac50e4d and YAC, and M 225da7b and YAC. 0.5.0's Python ran the new `critical_path` and `working`. No turn was a warm-up.

| Measure | 0.6.0 | Against | Its runs | Ratio of medians | Side by side | Must | Aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Whole job, 977 ranks, L | 85.7, 81.4, 73.0 | YAC | 62.8, 66.9, 54.0 | 1.30 | 1.36, 1.22, 1.35 | 0.9: **missed** | 0.5 |
| Recovering together, L | 68.3, 59.7, 57.2 | YAC | The same | 0.95 | 1.09, 0.89, 1.06 | 0.75: **missed** | 0.5 |
| Whole job, 29 ranks, L | 33.3, 45.5, 28.9 | YAC | 38.5, 34.2, 28.0 | 0.97 | 0.86, 1.33, 1.03 | 1.0: **not shown** | 0.75 |
| `small`, p50, M | 4.53, 4.36, 3.97 | YAC | 1.80, 1.23, 1.29 | 3.38 | 2.52, 3.54, 3.08 | 3.3: **missed**, narrowly; F met it | 1.5 |
| `strips`, p50, M | 57.52, 59.34, 54.26 | YAC | 231.67, 225.65, 209.89 | 0.255 | 0.248, 0.263, 0.259 | 0.2: **missed** | 0.12 |
| Critical path, added p50, K | 12.30, 12.07, 12.79 | 0.5.0 | 14.88, 15.63, 17.64 | 0.79 | 0.83, 0.77, 0.73 | 0.33: **missed** | 0.15 |
| Processor time with working models, K | 3403, 3483, 3716 | 0.5.0 | 6248, 4186, 4469 | 0.78 | 0.54, 0.83, 0.83 | 0.4: **missed** | 0.25 |
| `blocks --out`, p50, I | 58.15, 55.63, 59.20 | `blocks` | 53.48, 54.53, 55.42 | 1.07 | 1.09, 1.02, 1.07 | 1.0: **missed** | 0.9 |

In L the cores waited **668, 112** and 2 s for the host in YAC's turns, and 25, 1 and 0 s in Gridlink's. That flatters Gridlink. At 29 ranks the medians
meet the must, but neither the quiet turn nor sitting F does. The host does not explain Gridlink's 45.5 there, and its cause was not sought.
In K they waited 9, 10 and 42 s in the new code's turns, and 30, 17 and 63 s in those of 0.5.0.

| The rest of K | 0.6.0 | 0.5.0 | Verdict |
| --- | --- | --- | --- |
| Critical path, added p99 | 25.9, 24.0, 26.0 | 27.4, 28.4, 32.2 | Better |
| Overhead with working models, % | 29 ± 26, 33 ± 32, 38 ± 42 | 78 ± 94, 37 ± 31, 41 ± 39 | |
| A step with thin pieces, in Python | 1.76, 1.64, 1.65 | 4.76, 4.88, 4.44 | Better |
| In C | 1.82, 1.71, 1.70 | 5.06, 5.41, 4.58 | Better |
| In Fortran | 1.78, 1.63, 1.68 | 4.70, 5.39, 4.93 | Better |
| Killed: the stall at the first loss/the second, s | 0.31/0.33, 0.31/0.14, 0.36/0.19 | 0.41/0.27, 0.29/0.25, 0.25/0.26 | The same |
| The longest put | 0.04/0.17, 0.27/0.07, 0.04/0.05 | | |
| Until two copies | 0.41/0.49, 0.41/0.39, 0.41/0.17 | 0.40/0.50, 0.15/0.22, 0.17/0.20 | **Worse**, by about one poll |
| Frozen: the stall | 1.67/1.46, 1.70/1.45, 1.56/1.32 | 1.43/1.60, 1.58/1.28, 1.61/1.80 | The same |
| The longest put | 1.56/1.42, 1.58/0.84, 1.43/0.67 | | |
| Until two copies | 1.58/1.61, 1.61/1.56, 1.53/1.58 | 1.50/1.60, 1.54/1.55, 1.75/1.74 | The same |
| The median broker's peak, MiB (`broker_memory --step-seconds 0.1`) | 72, 71, 70 | 68, 70, 68 | **Worse**, by 4% |
| An ocean rank's private memory, MB (`rank_memory small --steps 10`) | 15.1, 15.1, 15.1 | 13.9, 12.9, 12.9 | **Worse**, by 18% |
| Of that, importing | 13.5, 13.5, 13.5 | 11.1, 9.0, 9.0 | |

| The rest of M | 0.6.0 | YAC |
| --- | --- | --- |
| `small`: p99; set-up, s | 6.42, 6.06, 5.81; 0.44, 0.44, 0.34 | 2.74, 2.00, 2.83; 1.38, 0.97, 1.01 |
| `strips`: p99; set-up, s | 63.0, 70.0, 56.9; 1.08, 1.08, 0.93 | 290, 235, 240; 29.9, 21.0, 19.2 |
| Seconds that the cores waited for the host | 17, 2, 0 | 25, 13, 2 |

M's exchanges were about a fifth slower than F's, so the two commits then took turns on one machine, which was noisy. No slowing showed. `small` took 6.55, 5.37 and 4.54
at 41368e1, and 5.81, 4.90 and 4.28 at 225da7b. `strips` took 75.6, 66.5 and 58.0, and 69.9, 61.3 and 60.2.

One rewind took 1.20 s stopped, and 1.54 s through brokers just started. The p50 of 11 exchanges was 39 before it and **221 after** (quartiles 59 and 389),
with only 4% more processor time. F saw no such rise. It was not repeated, and its cause is not known.

## Sittings G to J: before the release of 0.6.0

No turn was a warm-up.

### G: the renaming cost nothing that shows

About 60 files on the path of a put and a get had been renamed since 8571002. Every pair of ranges overlaps.

| | 9d001f3 | 8571002 |
| --- | --- | --- |
| Whole job, 977 ranks | 84.0, 84.1, 92.7 | 95.5, 78.7, 84.9 |
| Recovering together | 66.7, 68.2, 71.6 | 72.7, 68.2, 83.1 |
| 29 ranks | 32.5, 33.3, 34.0 | 32.6, 33.4, 31.5 |
| Critical path, added p50 | 11.63, 15.33, 14.83 | 13.36, 11.82, 14.48 |
| `small`, p50 | 4.20, 4.08, 4.54 | 3.86, 3.83, 4.38 |
| Seconds that the cores waited for the host | 10, 34, 23 | 30, 3, 22 |

### H: the figures of other pages, at 4ee066a

| | Runs | The manual had said |
| --- | --- | --- |
| Seconds to name a component that never started | 0.8, 0.6, 0.7 | Within 1.0 |
| A frozen viewer; a dead rank | 1.3, 1.2, 1.1; 1.3, 0.6, 0.6 | The same |
| A straggler; a deadlock | 1.9, 1.7, 1.7; 2.6, 2.4, 2.5 | The same |
| Weights from a rotated grid on one core, s; CDO | 1.90, 1.96, 1.94; 7.30, 7.36, 7.20 | 1.6; 7.8 |
| On 16 cores | 0.99, 1.04, 1.01; 1.52, 1.58, 1.60 | |
| Regular grids on 16 cores | 0.49, 0.50, 0.47; 0.53, 0.54, 0.55 | 0.47; 0.56 |
| Converted over plain, 896 ranks | 1.029, 1.051, 1.034 | Under 1.05 |
| Merged over its parts; with changing fractions | 1.249, 1.201, 1.240; 1.491, 1.471, 1.475 | 1.20; 1.55 |
| OASIS models, 1 rank a side: ten entries; one group | 20.8, 21.2, 21.5; 9.6, 11.1, 9.5 | 20; 10 |
| 12 ranks a side | 14.4, 18.0, 13.5; 4.3, 4.9, 4.0 | 17; 6.6 |

Naming a cause and making weights are slower than the manual had said. Neither was timed beside an earlier release, so when they slowed is not known.
On 16 cores all three pairs of grids miss that benchmark's target, twice CDO's speed. The three studies of accuracy gave the manual's figures again.
The cost of checking for overlaps has no benchmark, and left the manual.

### I: what may not get worse

The cores waited 2, 19 and 17 s for the host in the turns of 8b68cd7, and 35, 16 and 79 s in those of 0.5.0.

| | 8b68cd7 | 0.5.0 | Verdict |
| --- | --- | --- | --- |
| `small`, p50 | 4.01, 4.48, 4.01 | 12.46, 10.40, 9.43 | Better |
| Its p99 | 5.97, 6.04, 6.46 | 19.34, 15.51, 13.76 | Better |
| `small --tls`, p50 | 6.53, 6.72, 6.94 | 32.3, 30.4, 26.9 | Better |
| Its p99 | 8.59, 8.70, 8.70 | 40.4, 39.5, 33.9 | Better |
| `small --durability disk`, p50 | 37.0, 38.9, 38.1 | 37.1, 42.7, 41.8 | The same |
| Its p99 | 64.3, 62.0, 59.5 | 63.2, 64.6, 62.1 | The same |
| `blocks`, p50 | 53.5, 54.5, 55.4 | 79.9, 80.5, 73.7 | Better |
| Its p99 | 62, 70, 73 | 111, 101, 98 | Better |
| `blocks --out`, p50 | 58.2, 55.6, 59.2 | 105, 111, 113 | Better |
| Its p99 | 69, 71, 71 | 114, 127, 155 | Better |
| `dense`, p50 | 63.0, 67.7, 72.3 | 88.9, 92.4, 127.0 | Better |
| Its p99 | 72, 76, 82 | 103, 105, 148 | Better |
| `blocks --tls`, p50 | 73.1, 73.2, 76.0 | 97, 102, 105 | Better |
| Its p99 | 88, 84, 92 | 109, 112, 116 | Better |
| `disk`, p50 | 188, 239, 223 | 165, 215, 226 | The same |
| Its p99 | 665, 625, 653 | 555, 510, 592 | **Worse**, by 18% |
| One synced put of 16 kB | 2.77, 2.63, 2.17 | 2.35, 2.64, 2.13 | The same |
| Set-up of `small`, s | 0.38, 0.43, 0.36 | 0.47, 0.33, 0.33 | 0.05 s more, but the ranges overlap |
| Of `small --tls` | 0.41, 0.52, 0.44 | 0.46, 0.41, 0.38 | The same |
| Of `small --durability disk` | 0.43, 0.50, 0.44 | 0.40, 0.36, 0.43 | **Worse**, by 0.04 s |
| Of `blocks` | 1.05, 1.04, 1.04 | 2.53, 1.13, 0.94 | The same |
| Of `blocks --out` | 1.00, 1.01, 1.09 | 1.01, 1.03, 1.06 | The same |
| Of `dense` | 1.20, 1.28, 1.32 | 1.37, 1.30, 1.60 | The same |
| Of `blocks --tls` | 1.21, 1.27, 1.22 | 1.18, 1.22, 1.29 | The same |
| Of `disk` | 1.14, 1.24, 1.21 | 1.08, 1.14, 1.16 | The same |
| A rank's growth in `small`, MB | 11.30, 11.19, 11.46 | 10.31, 10.35, 10.17 | **Worse**, by 10% |
| In `blocks` | 7.73, 7.64, 7.86 | 8.51, 8.31, 8.42 | Better |
| In `dense` | 6.36, 6.40, 6.35 | 6.04, 6.08, 6.00 | **Worse**, by 5% |

| At 8b68cd7 alone, with 200 steps | Python | C | Fortran |
| --- | --- | --- | --- |
| Thin pieces | 1.93, 1.95, 1.72 | 2.03, 1.79, 1.78 | 2.08, 1.78, 1.83 |
| Fat pieces | 8.73, 7.69, 7.77 | 8.78, 8.43, 7.87 | 9.08, 9.23, 8.91 |

With fat pieces Fortran takes 1.04, 1.20 and 1.15 times as long as Python. The benchmark's limit is 1.1, which it applies only from five rounds on.

### J: a node lost at peak traffic, at 887c2df

| Seconds | Runs | Aim |
| --- | --- | --- |
| Until its shard has moved | 1.34, 1.51, 1.52 | |
| The longest put that began before then, in ranks that are not restarted | 0.15, 2.45, 3.01 | 1: **missed** |
| Until the last of the ocean's 384 ranks has started again | 10.86, 9.13, 8.96 | |
| Until they have frames | 12.40, 13.24, 12.75 | |
| The other models' longest wait | 14.08, 14.83, 14.08 | 3 beyond start and replay: **missed** |

The benchmark does not set the models' own start apart. But a spare waits for 4 s of silence, which is already over the aim.
Each run had four shard moves and four elections, and its cores waited 214 to 221 s for the host, in 90 to 100 s.

`tests.chaos --halvard --hasty --failovers 1 --durability memory` gave no figure and no verdict. Each failover took about 30 s to settle at a load
of up to 458, and our limit of 230 s ended the run after the sixth had begun.

## Sittings E and F: the step on grants

E timed bb617a8 and 0.5.0 (868b368) in turns. F timed 41368e1, 0.5.0 and YAC over TCP in turns. No turn was a warm-up.
0.5.0 ran its own benchmarks, except that its Python ran bb617a8's `critical_path` and `working`. After E the digest writer began to use
`statx`, and a get's messages were no longer encoded once. Neither change showed in the whole job when it was timed alone.

| Seconds that the cores waited for the host | The new code's turns | 0.5.0's turns |
| --- | --- | --- |
| E, in turns of 187 to 225 s | 25, 7, **546** | 12, 16, 37 |
| F, in turns of 333 to 393 s with YAC, and 34 to 46 s for 0.5.0 | 16, 3, 4 | **81**, 0.7, 0.5 |

So the new code's third turn in E was disturbed, and 0.5.0's first in F. Both count.

| Measure | New | Against | Its runs | Ratio of medians | Side by side | Must | Aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Whole job, 977 ranks, F | 80.9, 77.6, 76.4 | YAC | 59.3, 51.4, 58.9 | 1.32 | 1.36, 1.51, 1.30 | 0.9: **missed** | 0.5 |
| The same, recovering together, F | 62.8, 59.1, 62.7 | YAC | The same | 1.06 | 1.06, 1.15, 1.06 | 0.75: **missed** | 0.5 |
| Whole job, 29 ranks, F | 31.9, 29.8, 32.3 | YAC | 34.9, 29.5, 26.4 | 1.08 | 0.91, 1.01, 1.22 | 1.0: **missed**, within YAC's range | 0.75 |
| `small`, p50, F | 3.80, 3.59, 3.72 | YAC | 1.84, 1.46, 1.27 | 2.55 | 2.07, 2.46, 2.93 | 3.3: met | 1.5 |
| `strips`, p50, F | 47.38, 47.11, 49.84 | YAC | 219.66, 206.97, 203.26 | 0.229 | 0.216, 0.228, 0.245 | 0.2: **missed** | 0.12 |
| Critical path, added p50, E | 11.97, 12.81, 17.05 | 0.5.0 | 18.07, 18.39, 17.53 | 0.71 | 0.66, 0.70, 0.97 | 0.33: **missed** | 0.15 |
| Processor time with working models, E | 3739, 3686, 4311 | 0.5.0 | 6413, 4502, 4279 | 0.83 | 0.58, 0.82, 1.01 | 0.4: **missed** | 0.25 |
| `blocks --out`, p50, E | 56.18, 51.45, 68.35 | `blocks` | 51.59, 48.28, 66.60 | 1.09 | 1.09, 1.07, 1.03 | 1.0: **missed** | 0.9 |

One must of eight is met, and no aim. The disturbed turn changes no verdict. [Where the step goes](where-the-step-goes.md) has the whole job's profile and roofline. [Another entry](the-seven-misses.md) has those of each miss.

The whole job takes no checkpoint under either recovery. The working models had steps of 0.5 s, not the default 1 s, so that 48 steps and their checkpoint fitted each turn.

### Against 0.5.0

| | New | 0.5.0 | Ratio of medians |
| --- | --- | --- | --- |
| Whole job, 977 ranks | Above | 160.9, 112.0, 108.1 | 0.69 |
| Whole job, 29 ranks | Above | 39.0, 38.7, 40.8 | 0.82 |
| `small`, p50 | Above | 9.26, 8.90, 8.53 | 0.42 |
| `small`, p99 | 5.75, 5.80, 5.71 | 18.08, 13.88, 12.88 | 0.41 |
| `blocks`, p50 | Above | 70.77, 72.13, 71.71 | 0.72 |
| `blocks`, p99 | 62.96, 60.32, 82.67 | 81.21, 80.49, 87.28 | 0.78 |
| `blocks --out`, p50 | Above | 96.16, 101.72, 96.28 | 0.58 |
| `blocks --out`, p99 | 65.57, 60.61, 86.22 | 109.09, 110.77, 104.66 | 0.60 |
| `dense`, p50 | 63.24, 58.97, 122.47 | 83.37, 84.20, 92.58 | 0.75 |
| `dense`, p99 | 73.73, 69.46, 151.27 | 117.47, 104.37, 120.36 | 0.63 |
| Critical path, added mean | 13.63, 14.79, 16.68 | 19.63, 19.33, 18.54 | 0.77 |
| Critical path, added p99 | 25.24, 27.98, 29.35 | 34.02, 31.37, 29.12 | 0.89 |
| Critical path, ranks' processor time | 218, 231, 233 | 223, 242, 227 | 1.02 |
| Working models, ranks' processor time | 1561, 1561, 1786 | 2603, 1709, 1628 | 0.91 |
| The brokers' | 2178, 2124, 2526 | 3809, 2794, 2651 | 0.78 |
| At rest | 261, 292, 328 | 331, 316, 293 | 0.92 |
| Overhead, % | 32 ± 29, 35 ± 36, 42 ± 42 | 51 ± 29, 42 ± 36, 41 ± 39 | |
| Its null control, % | 0.43, −0.22, −2.36 | −0.38, 0.14, −0.06 | |
| Its known 2% | 1.35, 1.06, 0.76 | 1.30, 1.66, 1.59 | |

### What may not get worse

| | New | 0.5.0 | Verdict |
| --- | --- | --- | --- |
| Set-up of `small`, s | 0.419, 0.414, 0.367 | 0.358, 0.331, 0.335 | **Worse**, by 0.08 s |
| Of `blocks` | 1.050, 0.965, 1.390 | 0.927, 0.951, 0.928 | **Worse**, by 0.12 s |
| Of `blocks --out` | 1.073, 0.975, 1.419 | 0.957, 1.035, 0.909 | **Worse**, by 0.12 s, but the ranges overlap |
| Of `dense` | 1.251, 1.132, 2.170 | 1.220, 1.253, 1.498 | The same |
| A rank's growth in `blocks`, MB | 7.71, 7.58, 7.81 | 8.56, 8.42, 8.47 | Better |
| In `dense` | 6.09, 6.10, 6.19 | 5.87, 6.07, 5.96 | **Worse**, by 2% |
| Killed: the stall at the first loss/the second, s | 0.29/0.13, 0.27/0.21, 0.53/0.31 | 0.15/0.30, 0.27/0.41, 0.35/0.34 | The same |
| Until two copies | 0.39/0.15, 0.48/0.49, 0.49/0.50 | 0.16/0.16, 0.41/0.16, 0.21/0.16 | **Worse**, by about one poll of 0.25 s |
| Frozen: the stall | 1.60/1.46, 0.76/1.38 | 1.69/1.43, 1.50/1.50, 1.57/1.36 | The same |
| Until two copies | 1.61/1.76, 1.57/1.64 | 1.64/1.60, 1.53/1.58, 1.58/1.56 | Within a poll |

The causes were not sought. The disturbed turn had no time left for its frozen broker.

### Other figures of F

| | Runs |
| --- | --- |
| Processor time in ranks + brokers, 977 ranks | 1218 + 906, 1187 + 907, 1168 + 889 |
| Recovering together | 1126 + 758, 1081 + 742, 1098 + 756 |
| 29 ranks | 321 + 236, 318 + 225, 326 + 229 |
| `small --tls`: p50; p99; set-up, s | 6.54, 6.18, 6.14; 8.66, 8.28, 7.88; 0.485, 0.422, 0.378 |
| YAC's `small`: p99; set-up, s | 2.29, 1.68, 1.66; 1.153, 1.067, 1.041 |
| `strips`: p99; set-up, s | 53.38, 57.79, 72.38; 0.927, 0.906, 0.995 |
| YAC's `strips`: p99; set-up, s | 235.94, 282.92, 255.66; 20.15, 16.39, 19.15 |
| A rewind, once | 0.95 s stopped, and 1.42 s through brokers just started. The p50 of 11 exchanges was 76.6 before and 71.7 after |

Not measured in E or F: `fat`, YAC's `blocks`, 0.5.0's `strips` and TLS, `durability = "disk"` and the other wide cases, 128 ranks for each broker,
a lost coordinator, brokers' memory, and Fortran and C. [Native lines](native-lines.md) has TLS and `disk` at earlier commits.

## Sittings C and D: the finished step

C timed c5f1ced, 0.3.0 (8d9e8c3) and YAC over TCP in turns. D timed f40bc42 and the baseline (719f2f8) in turns.
The first turn of each was disturbed. The cores waited for the host, in all:

| Seconds | The new code's turns | The old code's turns |
| --- | --- | --- |
| C, with YAC in the new code's turns of about 500 s | 100, 8, 3 | 90, 2, 0 |
| D, in turns of 390 to 550 s | 54, 9, 18 | 17, 0, 0 |

| Measure | New | 0.3.0 | YAC | Ratio of medians to YAC | Must | Aim |
| --- | --- | --- | --- | --- | --- | --- |
| Whole job, 977 ranks | 61.8, 51.2, 52.2 | 81.0, 60.7, 61.4 | 55.1, 51.8, 56.1 | 0.95 | 0.6: **missed** | 0.5 |
| Whole job, 29 ranks | 29.6, 25.9, 29.7 | 53.7, 49.1, 43.0 | 32.0, 25.4, 31.5 | 0.94 | 0.85: **missed** | 0.65 |
| `blocks`, p50 | 33.84, 32.80, 30.28 | 47.43, 35.29, 36.60 | 41.26, 36.67, 33.39 | 0.89 | 0.7: **missed** | 0.5 |
| `blocks`, p99 | 41.55, 39.34, 36.43 | 68.03, 39.28, 41.95 | 55.12, 68.29, 53.37 | 0.71 | 0.7: **missed**, narrowly | 0.5 |
| `fat`, p50 | 19.77, 16.33, 18.43 | 25.74, 24.69, 26.44 | 16.93, 16.43, 16.51 | 1.12 | 1.35: met | 1 |
| `small`, p50 | 4.34, 3.82, 4.25 | 6.05, 5.44, 5.79 | 1.47, 1.50, 1.24 | 2.89 | 2.5: **missed** | 1.5 |
| `strips`, p50 of 10 | 37.65, 37.86, 37.49 | Not run | 210.9, 226.6, 205.99 | 0.179 | 0.18: met, with no margin | 0.12 |
| Overhead, 60 steps of 1.9 s, D | 8.26%, 4.41%, 2.72% | Not run | | 4.4% | 2%: **missed** | 1.5% |

No aim was reached. Side by side, the whole job's ratios are 1.12, 0.99 and 0.93 at 977 ranks, and 0.93, 1.02 and 0.94 at 29:
a tie with YAC, not a lead. Against 0.3.0 the medians are 0.85 and 0.60 for the whole job, 0.90 for `blocks`, 0.72 for `fat` and 0.73 for `small`.

| p99 | New | 0.3.0 | YAC |
| --- | --- | --- | --- |
| `fat` | 27.28, 25.76, 28.35 | 31.50, 29.30, 30.45 | 19.08, 19.67, 17.52 |
| `small` | 7.02, 5.88, 7.21 | 7.61, 6.67, 7.18 | 1.76, 1.78, 1.60 |
| `strips` | 48.47, 46.71, 40.69 | | 252.66, 289.26, 232.16 |

Each overhead run passed a daily checkpoint, and read back two archive files. A step cost 1811, 1475 and 1325 ms of processor time
in the ranks, and 2279, 1955 and 1791 in the brokers. Even the least sum is 5% of 32 cores for 1.9 s, and the brokers use more than half of it.

### The roofline and the baseline, D

| | Runs | |
| --- | --- | --- |
| The bare probe's whole job, 977 ranks | 34.9, 27.8, 30.4 | Gridlink's step in C takes 1.7 times as long |
| The same, 29 ranks | 23.3, 20.2, 20.8 | 1.4 times |
| `blocks` at the baseline, p50 | 90.87, 66.74, 68.65 | p99 108.24, 74.72, 73.03 |
| `blocks` now, p50 | 47.66, 34.47, 34.65 | p99 75.53, 42.30, 44.94. The p50 is 0.50 of the baseline's |

The probe has two copies and no fault handling. It takes 0.55 and 0.66 of YAC's time in C, which was another machine.

### Ranks for each broker, C

The limit is 1.25. The medians meet it. One of the twelve pairs does not: the second p99 of `dense`, at 1.28.

| | 16 ranks | 128 ranks | Ratio of medians |
| --- | --- | --- | --- |
| `blocks`, p50 | 33.84, 32.80, 30.28 | 34.42, 33.95, 31.61 | 1.04 |
| `blocks`, p99 | 41.55, 39.34, 36.43 | 39.50, 42.72, 38.54 | 1.00 |
| `dense`, p50 | 44.65, 43.47, 40.53 | 45.90, 47.10, 43.34 | 1.06 |
| `dense`, p99 | 49.85, 48.61, 46.82 | 53.07, 62.45, 53.45 | 1.10 |

### The wide cases, D

`benchmarks.wide --runs 1`, in each turn.

| Case | p50 | Worst | Processor time |
| --- | --- | --- | --- |
| `blocks` | 40.9, 35.3, 35.0 | 52, 43, 41 | 1243, 1082, 1070 |
| `no-wait` | 40.6, 33.4, 33.6 | 52, 41, 41 | 1240, 1034, 1031 |
| `out` | 40.7, 34.2, 33.9 | 54, 44, 40 | 1229, 1069, 1027 |
| `tls` | 57.5, 53.8, 49.3 | 72, 67, 60 | 1727, 1639, 1484 |
| `dense` | 55.6, 45.0, 46.2 | 76, 49, 50 | 1579, 1337, 1358 |
| `invalid` | 40.7, 36.7, 36.8 | 54, 47, 46 | 1224, 1163, 1156 |
| `tripolar` | 40.1, 34.9, 36.5 | 79, 74, 83 | 1193, 1064, 1102 |
| `icosahedral` | 41.9, 40.1, 39.8 | 49, 48, 50 | 1279, 1251, 1225 |
| `many-fields` | 163.4, 155.1, 156.6 | 188, 174, 169 | 5325, 5093, 5054 |
| `levels` | 153.4, 149.2, 144.1 | 168, 161, 163 | 4954, 4864, 4752 |
| `lagging`, a read | 16.3, 15.3, 16.3 | 17, 16, 17 | 751, 735, 759 |
| `disk` | 142.2, 173.2, 188.8 | 461, 519, 529 | 1958, 1982, 2041 |

| Measure | Runs |
| --- | --- |
| A synced put of 16 kB; the disk alone | 1.45, 1.34, 1.49; 0.26, 0.21, 0.19 |
| Converted over plain; merged over its parts | 1.10, 1.03, 1.03; 1.22, 1.29, 1.27 |
| C over Python; Fortran over Python | 1.01, 0.99, 1.02; 0.98, 0.95, 1.01 |
| In Fortran, a step with a receipt over a plain one | 1.02, 1.00, 1.01 |

### Failover, rewind and memory, D

One run each. A usual exchange took 0.11 to 0.16 s in the failover runs, which fell in the disturbed turn.

| Seconds, for the first loss and then its partner's | Stall | Until two copies |
| --- | --- | --- |
| Killed | 0.26, 0.20 | 0.16, 0.15 |
| Frozen | 1.42, 0.90 | 1.53, 1.58 |
| Coordinator killed | 0.29, 0.22 | 0.47, 0.14 |
| Coordinator frozen | 1.52, 0.41 | 1.59, 1.25 |

A rewind took 0.73 s stopped, and 1.30 s through brokers just started. The p50 of 11 exchanges was 29.8 before and 25.9 after.
The median ocean rank had 9.14 MB of private memory and the largest 9.81; the atmosphere's had 7.97 and 8.09. Importing takes 7.5.

Not measured: `big-nodes`, and 0.3.0's overhead and wide cases at this size.

## Sittings A and B: part of the way

A timed 85abdc0, 0.3.0 and YAC in turns. B timed e6c671b and YAC.

Both were noisy. In A's three turns the cores waited 999, 451 and 3 s for the host, and in B's 168, 3 and 1 s.
So the last turns are the most telling.

| Measure | New | 0.3.0 | YAC | Ratio of medians | Must | Aim |
| --- | --- | --- | --- | --- | --- | --- |
| Whole job, 977 ranks, A | 50.6, 51.2, 51.1 | 125.0, 95.3, 57.9 | Timed out | | | |
| The same, B | 75.4, 51.7, 55.5, 56.0 | | 62.7, 64.2 | 0.88; side by side 1.21, 0.87 | 0.6: **missed** | 0.5 |
| Whole job, 29 ranks | 36.3, 54.4, 31.4 | 94.4, 50.0, 42.3 | 28.0, 52.8, 28.7 | 1.27 | 0.85: **missed** | 0.65 |
| `blocks`, p50 | 33.97, 30.26, 32.26 | 59.24, 48.85, 35.91 | 35.71, last turn | 0.91 | 0.7: **missed** | 0.5 |
| `blocks`, p99 | 79.43, 51.39, 38.03 | 94.79, 69.18, 41.77 | 70.29, last turn | 0.74 | 0.7: **missed** | 0.5 |
| `fat`, p50 | 26.91, 35.16, 18.80 | 33.10, 33.08, 25.57 | 25.47, 30.76, 16.17 | 1.06; last turn 1.17 | 1.35: met | 1 |
| `small`, p50 | 9.41, 6.49, 4.99 | 6.03, 9.08, 5.81 | 4.65, 1.29, 1.15 | 5.04 | 2.5: **missed** | 1.5 |
| `strips`, p50, B | 39.43 | | Not run | | 0.18: **not shown** | 0.12 |
| Overhead, 16 steps of 2 s, B | 6.0% | | | | 2%: **missed** | 1.5% |

The overhead is of one run in B's noisy turn, with six uncoupled steps and no checkpoint.
Against 0.3.0 in the quiet turn, the whole job takes 0.89 of the time at 977 ranks and 0.75 at 29.

YAC has fewer than three runs in two rows, because our time limits were too short. Its whole job takes 171 to 213 s with set-up,
and was cut off at 90 s three times and at 140 s once. Its `blocks` takes 83 s, and was cut off twice.

### Ranks for each broker

The limit is 1.25. The medians meet it, but the p99 in the quiet turn does not in blocks (1.57).

| | 16 ranks | 128 ranks | Ratio of medians |
| --- | --- | --- | --- |
| `blocks`, p50 | 33.97, 30.26, 32.26 | 69.57, 32.78, 33.79 | 1.05 |
| `blocks`, p99 | 79.43, 51.39, 38.03 | 132.24, 55.08, 59.54 | 1.16 |
| `dense`, p50 | 108.8, 39.72, 44.60 | 50.51, 47.96, 48.86 | 1.10 |
| `dense`, p99 | 127.35, 58.31, 69.63 | 82.01, 83.46, 82.39 | 1.19 |

### Each idea alone

The whole job at 977 ranks, with one idea switched off: one run each, in B's noisy turn. Plain runs took 51.7 just before,
and 55.5 to 75.4 at other times. **Every figure but the board's is within that noise**, and the board's is barely outside it.

| Switched off | How | Step |
| --- | --- | --- |
| 1, rows built in the ranks | `GAIN = 10**9` in `plan/rank_rows.py` | 54.9 |
| 2, the answer that commits | `put.commits = False` in `client/output.py` | 52.8 |
| 3, the board | No `Board` in `broker/exchange/read_server.py` | 77.4 |
| 5, `sendfile` | `_SEND_FROM_FILE = 1 << 60` in `client/output.py` | 59.6 |
| 6, streaming stores | `SHORTEST_STREAM` and `CACHE` of `1 << 30` in `regrid/` | 55.1 |
