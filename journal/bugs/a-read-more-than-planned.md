# A holder kept one read more than planned

**Seen.** `python -m tests.simulator --first 7045 --unclean --job --harsh` kept six means where the plan allowed five. A power cut was blamed, wrongly.

**Cause.** A reader's checkpoint gives its producers credit at once, through the coordinator's records. Release follows the reader's cursor, which
keeps the last read until the next is asked for, and is reported only every second read. So two reads from before the checkpoint may still be
kept when the producer has used all its credit. The plan had room for one. It takes a reader that rests just after its checkpoint, and a `max_behind` so large that
the checkpoint is what holds the producer. With no fault at all, 16 of 24 such scripts showed it.

| Option | Result |
| --- | --- |
| Report every read of a reader with checkpoints | Not built. It doubles the reports in the usual step |
| Give the credit only after the release | Not built. A cursor that a power cut has set back moves only with the next get, so this could hold a producer for good |
| **Count the read** | All 24 hold, and so does the seed. The plan now counts the last read for every reader alike |

`test_long_intervals.py` has the case. The simulator's audit takes its bound from the plan, so it too allows that one read more.
