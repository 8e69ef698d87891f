# The full-size checks of 0.5.0

All ran on one 32-core machine that other work kept busy, so their times say nothing.

| Check | Commit | Result |
| --- | --- | --- |
| `gridlink demo --full --steps 50 --step-seconds 0.02`, in blocks and dense | 4eb98ce or a few commits on | 1,492,732,800 values each, none wrong |
| `tests.chaos --halvard`, seed 31: three machines and five brokers killed | 06d44d7 | Every promise held, over 148 steps |
| With `--dense`, seed 32: four machines killed | 8940a37 | The same, over 52 steps |
| In blocks, seed 33: two power cuts and two machines killed | 7a6b932 | The same, over 52 steps |
| `make demo` in a fresh clone | 06d44d7 | No wrong value |
| From the wheel: the demo, and 0.4.0's five pages with programs and its examples `pair`, `fortran` and `energy` | 06d44d7 | All ran unchanged. One page's script needs xarray |

`gridlink demo --full` with its default steps of 2 s was stopped after five minutes in each layout, to free the machine. Its 96 coupled and
96 uncoupled steps need over six.

## Fault runs on the later fixes

`make promises` at 6953ebf: 12 of 15 held, two failed, and one was cut off by a time limit.

- Chaos seed 993460 drained a seed 40 ms after another had begun to serve, and stopped there. The error was lost in the clean-up; by the logs it
  was the right refusal of that drain. The run now first waits until the coordinator knows that all seeds vote, and the seed holds.
- In combination 993456, with `--uneven --archive`, a folder was copied after a power cut. The copy's archiver refused the archive in it, since the
  original had written a read that the copy was to make again. Nothing is lost. It depends on timing, and is not fixed.
- The four seeds of the run that was cut off have each held. But 993455 also failed once, on a busy machine, about a minute into a wait. Its
  message was not kept.

A tester's own checker of clients' records ran twelve seeds at 217603e, and found no wrong value, lost put or skipped read. In 7001, 7006 and
7010 it found calls up to 28 s late, and polls that overran their timeout. All fell in the same few minutes as that failure of 993455, at a load of
about 100. In two etcd lost its quorum, and in 7001 a member exited with status 2 when no fault was on. The three seeds then ran clean. So load is
the likely cause, but that was not shown.

## Those leads, read again

Their folders had been kept.

- **993455 was slow, not stuck.** It had been rewound to 0, and was replaying over 200 steps. Its ranks were still noting puts and gets, at t=206, when the
  wait of 60 s ended them. The seed has since held eight times of eight, though its story varies with timing.
- **The late calls had a cause outside the runs.** 7006 and 7010 share only the host, yet both logged the loss of etcd's quorum at 04:36:19 to 21, and had it
  back within 0.2 s of each other. No fault was then on in 7010. Whether the disk or the processors stalled is not known. The call that was 28 s late spanned
  a power cut with an old disk and a partition, after which the seeds took 24 s to elect a coordinator.
- **Such a stall leaves nothing behind.** All three etcd members were frozen six times, for 2 to 20 s. A write succeeded within 0.35 s of each thaw.
- **The exit with status 2** was of a learner that was joining during network faults. It was replaced, and served 21 s later. Its reason
  [was hidden](bugs/disks9-04-etcd-s-reason-was-hidden.md).

Of 80 fresh combinations with `--uneven --archive`, 77 held. The others were `disks9/01`, `disks9/02` and `disks9/05`. A later one was `disks9/06`.

## The code that CI refused

Its source last changed at 62e142a.

| Check | Commit | Result |
| --- | --- | --- |
| `gridlink demo --full`, dense, at its default length | d8722ea | 2,845,368,000 values, none wrong |
| In blocks, with 50 short steps | d8722ea | 1,492,732,800 values, none wrong |
| `tests.chaos --halvard`, seed 41: eight faults; seed 42: three machines killed | d8722ea | Every promise held |
| `make promises` | 62e142a | 15 of 15 |
| An independent tester's checker of clients' records | 62e142a | Five runs, no breach. It omits storage bounds, Slurm, spares, field edits and upgrades |
| The 216 scripts of 0.4.0's bugs | 62e142a | All but `experiments/21` hold. So did all their controls, at e34f8fd |
| `make demo` in a fresh clone; the wheel; 0.4.0's documented programs; runs, recordings and archives of 0.3.0 and 0.4.0 | 4ac009e | All held |
| `make model` | 6915c42 | 119 of 119 |
| 20,000 harsh seeds from 500000 | 3e11407 | Two failed. Only the archiver and `branch` changed after it |

- **519813** was the simulator's fault. Its memory raised in Python what the real one raises in C, so a handled error passed for an interrupt. It is mended.
- **517376** was the simulator's fault too, and is mended. Both holders' disks rot within 3 ms, during a move, and a get raises `DataLost`.
  That is two losses at once, for which that error is promised. See [the two readings](bugs/simulator-rotted-both-disks-in-a-move.md).

## The finished code

The source last changed at e8dc8d7.

| Check | Commit | Result |
| --- | --- | --- |
| `gridlink demo --full`, dense and in blocks, with 50 short steps | e8dc8d7 | 1,492,732,800 values each, none wrong |
| `make promises` | e8dc8d7 | 15 of 15 |
| An independent tester's checker of clients' records | e8dc8d7 | Seven runs, no breach. It now has storage, spares, detaching, foreign disks and field edits. It omits Slurm, the tools, C, Fortran, security, upgrades and some promises on waits |
| The 216 scripts of 0.4.0's bugs | e8dc8d7 | 214 hold. `experiments/21` fails. `leads/05` needs PyTorch, and was not run |
| 3,000 harsh seeds from 630000 | e8dc8d7 | One failed. 6,500 others held on the commits before it |
| `make model` | c24eea0 | 119 of 119. No model has changed since 6915c42 |

The chaos at full size, the wheel, the scripts' controls and the measured costs were not repeated.

- **631527** (`--harsh --sick`) fails at 1e8aadd too. After a power cut one holder stays away for over `lost`, and a join raises the documented
  `NotSaved`. The join began before the cut, so that is 59.93 s after the cut, and the referee wants 60. Neither was changed.
- `test_a_spare_replaces_a_machine_that_the_demo_loses` once ran into its 240 s, at a load of 130 on 32 cores. Its logs were gone. It took 54 to 146 s
  in 17 further runs, longer with more load, so it was probably only slow.
- `tests/cluster/test_founder_dies.py` must strike within about half a second. It failed once under pauses that were injected to find such tests.
- The changes to `test_lost_quorum.py`, to the simulator's audit, to the killing of children and to Hypothesis' settings had a second reader, who agreed.

Leads with no script or test, all from independent testers (models) or from reading:

- A handler's call inside a greeting may stall, and then raise a false `NotSaved` or `PeerLost`. Under a timer, `DirectSource` raised "dictionary changed
  size". A handler's `close` inside a `close` gives a bare error.
- 0.4.0 rewound a run, and then gave checkpoints to a consumer with an idle rank. After the upgrade a get at `restart_time` raised `StepReleased`, once.
- If an input drops its pair, and one of the two fields gains `extensive`, old frames may stop being turned.
- A replaced forcing file's coordinates are not checked again. An archive on another grid may drop the standard names that an `initial` file needs.
- A spare may run again a machine whose ranks had finished.
