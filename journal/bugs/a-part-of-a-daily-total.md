# A quarter of a daily total is refused for a 6-hourly output

**Since 0.8.0**, what was left open here is ended: see [Asking about stale labels](../asking-about-stale-labels.md). The rest of this file describes 0.7.0.

Open. It is a needless refusal, with a remedy.

**Found by** testing (by a model) of the refusal of totals over another period.

**How it shows.** After `cdo -divc,4 -daysum`, the stand-in says that the variable is a sum over 1d.

**Cause.** So its `cell_methods` and its bounds say. Only the history has the division, which could as well be one of units.

**Tried, and [undone](standins52-guesses-that-were-undone.md).** Putting it if the count is that of the puts in a record. The refusal guards against putting four times the rain. Its remedies work: a rate, or the label `time: mean`.

**Test.** An expected failure in tests/known_issues/test_histories_of_cdo.py.
