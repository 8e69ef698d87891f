# Polls that were seconds apart failed twenty times too late

`core6/11`

**Found by** an independent tester (a model) of the core.

**How it showed.** With both holders dead and a poll every 5 s, `PeerLost` came after 76 s, with `lost` at 3 s.

**Cause.** Patience is counted in ticks that were really waited, so that a frozen rank loses none. Each poll added one.

**Fix.** The progress thread's rounds count too, and it pings the holders while a poll is open. A frozen rank has no
rounds either.

The same tester read a second cause in the code. A wait that no rank explains was timed by its ticket, so polls never
failed on it. It is now timed by its read.

**Cost.** One ping a second to each holder, between polls.

**Test.** `test_the_time_between_polls_counts_once_towards_lost` and the next, in `tests/simulator/test_unserved_from_the_fault.py`.

**What failed.** The first draft added the rounds to the ticks, which counts the same time twice for close polls.
