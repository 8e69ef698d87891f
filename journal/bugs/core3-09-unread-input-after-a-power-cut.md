# After a power cut, an input that is not read holds nobody

`core3/09`, `core5/01`, `last4/02`, `last4/03`, `leads/10`

**Found by** an independent tester (a model) of the core.

**How it showed.** With copies in memory, a rank read only one of its two inputs after a power cut. The other's producer
went 40 steps ahead, with a `max_behind` of 4.

**Cause.** A cursor that a power cut may have set back is taken to be at the rank's latest call, until the input's first
get.

**Fix.** None: it stays open. A rank that will never read the input, and one that will resume it later from its own
record, make the same calls until then. Only the second is a working model, so it must not be held.

**Cost.** None.

**Test.** `tests/known_issues/test_reads_and_guests.py` shows it.
`test_a_model_may_resume_its_inputs_at_different_times` guards the recovery.

**What failed.** Two fixes were built and undone. Taking the cursor to be at the life's first get gave a false
`Deadlock` to a model that first read its month's field again (`core5/01`). Taking the latest of the inputs' first gets
did so if it read two months (`last4/02`).
