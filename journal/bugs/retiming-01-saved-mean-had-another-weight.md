# A new period gave an open mean's saved puts another weight

**Found by** an independent tester (a model), with puts that are each 1 at a level of their own. A frame then shows every put's weight.

**How it showed.** An output went from 10 s to 20 s while a mean held three puts. They counted as 20 s, not 30.

**Cause.** A total counts in whole periods, so `retiming.py` rounded the saved one's beginning up to the new period.

**Fix.** The edit is refused unless the saved total and the new puts that it counts as begin together, or last as long.

**Cost.** Such an edit waits for another cut, or needs a new name for the input. Counting in a common divisor of both periods would allow it,
but each saved window would have to store that unit.

**Test.** tests/runs/test_retiming.py.
