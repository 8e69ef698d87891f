# Six slips of the fixes to closes, guests and lifelines

`core7/01` to `core7/05`, `core7/07`

**Found by** an independent tester (a model) of the core's fixes, within half an hour of them.

| Name | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `core7/03` | A guest that was run again was detached before its late rank came, which lost its steps | Closes of two runs added up | A guest ends only if all its ranks are in the same life. One that has had a single rank restarted stays on record, as before |
| `core7/07` | A second short outage dropped a frozen guest at once | Its last sign of life was noted only in a survey | Each tick notes it |
| `core7/04` | A dead guest held its producer for twice `lost` | Its orphaned socket answered probes, and its late close restarted the clock | A lifeline that answers again is sent a byte, which an orphan resets. Its close says nothing |
| `core7/02` | Spaced polls never got `EndOfStream` from slow brokers | A refusal between polls was dropped, and now took two round trips | The rank hears that it came, and its next get waits twice as long for its own |
| `core7/05` | A put spun for ever after a refused put and an interrupt | `await_puts` found the failed call again and again | It goes through the calls once |
| `core7/01` | A put that could not ask about a closed reader blamed its own brokers | The method that names the shards was written, and never called | It is called |

**Cost.** A poll may overrun its timeout once it is being refused.

**Test.** The last two in `tests/simulator/test_rejoins.py`, `tests/simulator/test_lifelines.py`, and the last in each of
`tests/runs/test_guests.py` and `tests/runs/test_calls_that_are_broken_off.py`. The simulator has no orphaned sockets, so
`core7/04` has a mock of one, and was checked on real sockets by the tester's script.

**What failed.** A second independent tester (a model) broke two of these. Lives can become equal across two runs, and the
guest was then detached under its late rank again (`core8/01`). It now ends only if every rank is in its first life. One that
has had a restart stays on record for `lost`, since nothing tells its last close from the first of a second run. And the count of late
refusals was never reset, so a rank that polled on after `EndOfStream` came to block for hours (`core8/02`). Each has a test
at the end of the same files.

`core8/03` is a cost that was kept: a put past a closed consumer's `max_behind` fails after `lost` if both of that consumer's
holders are away. Without their word, it might pass a consumer that is back.
