# A stand-in put a period early, and deadlocked the run

`cuts21/04`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** With two outputs and `max_behind = 1`, its early put was held while the reader waited for the other
output. No release had this.

**Cause.** To keep its closing put from being taken for a guess, it made every put that is read ahead a period early.

**Fix.** Only a put past the job's end comes early.

**Cost.** None.

**Test.** `test_so_that_put_holds_none_of_its_other_outputs_back`, in `tests/launch/test_stand_in_puts_in_time.py`.
