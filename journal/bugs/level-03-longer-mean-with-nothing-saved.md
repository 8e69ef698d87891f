# A longer mean that began with no saved put could not be read

**Found by** an independent tester (a model), with random chains of edited jobs.

**How it showed.** Its first get raised `StepReleased`. The cuts inside that window counted as not kept, so with `together` the next crash ended the chain.

**Cause.** The read was due, with only the puts since the edit. But with no step to carry, its feed was made anew, and so began at the next whole window.

**Fix.** An input with such a read has its feed carried over, though that is empty.

**Test.** `nothing_saved` in `tests/runs/test_retiming.py`.
