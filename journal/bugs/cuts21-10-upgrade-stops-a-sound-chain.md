# The upgrade stopped a sound chain with a `"hold"` reader

`cuts21/10`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** Its model got before it put, and was refused at its first put. No release had this.

**Cause.** A stored output stays put ahead, and that alone brought the refusal.

**Fix.** If no reader looks ahead, the closing put is marked instead. The next job fails only if its repeat differs.

**Cost.** A reader may get that put before its repeat is refused.

**Test.** `test_a_guess_that_no_reader_needs_in_its_job_is_judged_by_its_repeat`, in `tests/runs/test_closing_puts.py`.
