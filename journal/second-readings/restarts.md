# Second reading: vouching after a restart, and first gets

No fault test's limit or seed was changed. Several stories had a reader without checkpoints go on from its own record, which is now refused by design.

| Test that was changed or deleted | Verdict |
| --- | --- |
| The expected failure of a get on a lost machine, now in `simulator/test_gets_under_way.py` | Stricter: four cases, and the mark is checked |
| Stories that now begin at `next_time`: `test_skips_after_a_power_cut`, `test_jobs`, `test_ambushes`, `test_closing_puts`, `test_two_way`, `test_saved`, `test_replays_after_a_power_cut` | As strict. All but the last two check the refusal, and the repeated reads' values or marks |
| `test_lost_notes.py`, and five scripts of `test_step.py` and `test_rules.py` | As strict: the same scripts and mutations run with checkpoints, where a rank may still begin past a read in doubt |
| Two stories of `test_credit_after_a_power_cut.py`, and the viewer's in `chaos/test_found.py` | They no longer reach the guess of an unread input's position, which readers without checkpoints no longer get. With checkpoints, the viewer's old story stalls under 0.7.0 too, so it cannot be kept that way |
| `chaos/rank.py` begins at the earlier of its record and `next_time` | As strict for skips and gaps. It never tries the refused get, which the simulator's ranks do |
| The simulator's ranks | Stricter: a refusal is required, and mixed reads are checked. But drawn scenarios no longer begin past a read in doubt, and the check of mixes is off once a rank has restarted alone |
| The simulator's audit of memory waits up to 2 s for writes under way | A change of timing, and right: a write holds its pieces, and a leak outlasts it. The audit is unchanged |
| `test_stating_strays.py` repeats a saved put | It shows a real break: a rank that was ahead must make a call before its peers' new puts are read |

[The journal](../the-edge-of-a-restart.md#five-mixes-that-a-second-reader-found) lists the five mixed reads that were found and mended.

## The promises under faults

These ran with fresh seeds, on six loaded cores, before those five were mended. Every promise on puts and reads held.

| Run | Seeds | Load |
| --- | --- | --- |
| `tests.chaos`, with namespaces and etcd | 73101, and 73104 with `--behind 1 --hasty --guests` | 60 faults, 17,224 puts, 29,115 gets |
| `tests.chaos.supervised` | 73102 | 30 faults, 1,312 steps |
| `tests.chaos.rewinds` | 73103 | 12 rewinds |
| `tests.chaos.combinations` | 73100 to 73111 | 23,004 puts, 20,749 gets, 28 power cuts, 35 edits |
| The simulator | From 7310000 | 118 `--harsh --mixed`, 161 `--chained`, 233 `--leaving`, 68 `--harsh --varied --dense` |
| The six models that changed | | All 89 cases |

They held again afterwards: `tests.chaos --land` (74201, 30 faults), `supervised --shares 4` (74202, 16 faults), `rewinds` (74203, 5 rewinds),
`combinations --uneven --archive` (74200 to 74207), and 888 seeds of the simulator from 7420000. `vouch.m` also holds with three steps, in up to 73 million states.

## The referee noted a join's vouch too late

The dense seed 7310159 failed as "mixed". In its trace, a new life had sent a join with a restart time of 2, which vouches for its piece at 1 by the protocol's rule.
The read was served before that join returned, and the referee noted the restart time only then. One reader found that, and another made the change:
the referee now notes it as the join is sent. The mutations that serve a withheld put are still caught.
