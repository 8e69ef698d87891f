# The upgrade changed over to weights that lose a total

`K69`

**Found by** an independent reader (a model) of the journal and the warnings in the source.

**How it showed.** A run that 0.4.0 began with a map of CDO lost what fell on masked targets, with only a warning
(`values5/10`).

**Cause.** 0.4.0 divided by CDO's source areas, which leave out masked targets. Later releases do not.

**Fix.** If the map masks a target, the input keeps its stored plan, through rewinds too. No edit carries a plan over, so an
edit is refused until the input has `strays` in place of the map. The other half of K69, first order from a SCRIP map, is
documented and stays.

**Cost.** Such an input keeps `values4/02` at the rim of a regional grid, as it always had. A run that 0.5.0 or 0.6.0 has
already changed over keeps a new run's values, and no longer warns.

**Test.** `test_a_total_that_today_s_weights_would_lose_on_a_coast_is_kept`, on a run that 0.4.0 wrote.

A run which 0.6.0 has changed over must now [state `strays`](../stating-strays.md), and has a test in the same file. Its folder is the
same, after one job under 0.6.0.

**An attempt at that, not kept** ([the patch](../paths/back-to-the-plan-of-0-4-0.patch)). That folder still has 0.4.0's plan, so the input went back to it, and the expected failure
passed. But a read that had a total of 7.65 under 0.6.0 had 8 when it was made again, which breaks an exact replay and would mix in a read that only some ranks had made.
Changing back at an agreed read needs a new revision of the weights, which [stops sound runs](values2-11-upgrade-strands-edges-past-a-turn.md). It would also bring back `values4/02`
to a run that is rid of it. What the run gets now is what a new run gets from that map, and `strays = "nearest"` keeps the total.
