# Second reading: the fast path

It covers [native calls](../native-calls.md) and [the flow of a shard](../the-flow-of-a-shard.md). No loss and no wrong value was found.

## What was wrong

| Finding | Since | Remedy |
| --- | --- | --- |
| A get's first 0.25 s of waiting, or 0.5 s with packets, counted as computing whenever its short way gave up. So did all of a get that raised `Timeout`. A reader that only waited was shown as computing for 24% to 70% of its time. The rule for stragglers goes by that figure | 0.7.0 | A get that declines or raises adds its time to that of the calls |
| A regrid worker was kept though its `AssignCells` had no sound cells. Each later survey then raised, the broker lost its connection to the coordinator, and its shard moved. `test_senseless_tunnels_harm_nobody` failed 11 times of 24 by that | Not known | The worker reads its ranks from the cells before it is kept. Then 16 of 16 passed, and a new test sends just those messages |

## The record of calls under faults

A chaos run now records whether each put and get was native. These runs had `--durability memory`, and every promise held in each.
The last two struck with all the usual kinds of fault, in network namespaces. The others killed and paused brokers and ranks, and interrupted calls.

| Seed | Load | Faults | Native puts, of all | Native gets, of all |
| --- | --- | --- | --- | --- |
| 9101 | The usual, with 4 MiB of memory | 31 | 4,760 of 15,587 | 13,466 of 24,430 |
| 9102 | `--hasty` | 23 | 16,277 of 27,738 | 29,016 of 43,452 |
| 9103 | `--tls --hasty` | 24 | 3,904 of 14,619 | 11,742 of 22,989 |
| 9104 | `--behind 1 --land --guests` | 23 | 392 of 4,800 | 5,924 of 10,778 |
| 9105 | `--fortran ice river viewer`, whose own native calls are not counted | 23 | 1,855 of 6,525 | 4,278 of 10,231 |
| 9106 | `--bulky` | 28 | 371 of 3,928 | 2,501 of 5,215 |
| 9301 | `--hasty` | 41 | 3,849 of 10,869 | 7,808 of 17,257 |
| 9302 | `--dense` | 29 | 2,959 of 11,320 | 3,794 of 11,270 |

Only the last two had puts that do not ring. Seed 9302 broke off twice before that, each time because a broker got SIGKILL from a program outside the run.

## Also tried

| Trial | Result |
| --- | --- |
| 60 drawn run files, each run once with plans and once without. They drew levels, dtypes, masks, NaN, strides, byte orders, `out=`, units, fills, budgets, means, lags and TLS | 45 gave the same bits in every frame. The others were refused for cycles of waits, or for conserving NaN |
| 39 of those in lockstep, with `status` at random steps | No call waited for a tick, and every position was exact |
| One of four readers stops, at `max_behind` 1, 4 and 12. One of four producers stops | `status` names that rank alone, and how far behind it is |
| A reader stays `max_behind` - 1 reads behind | 1 to 3 ms for a step. 0.7.0 took 100 to 200 |
| Threads that share a link, forks, `gridlink detach`, replaced lives, scalars and ranks with no cells | Right |
| 7,000 steps in one process | No count of references grew, and memory grew by under 0.1 MB |
| The address and undefined-behaviour sanitizers, on the native tests and two chaos runs of 22 faults | No report |
| `tests.chaos.combinations`, 8 seeds; `tests.chaos.rewinds --together`; 158 mixed seeds of the simulator | All held |

## Changed tests

| Test | Verdict |
| --- | --- |
| `simulator/test_preemption.py`, `step_mutations.py`, `interrupts/test_interrupts.py` | As strict. Each mutation of the rank has a twin for C |
| `simulator/test_traffic.py` | As strict. It counts the doorbells exactly, as before |
| `simulator/test_backlogs.py`, `test_unawaited_checkpoints.py` | As strict. Each pause makes the test's precondition certain, and the assertions are the same |
| `wire/test_courier_steps.py` | Stricter. Every byte of an unsent frame is still compared |
