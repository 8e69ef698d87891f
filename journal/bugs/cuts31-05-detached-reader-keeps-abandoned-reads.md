# A detached reader kept reads that a rewind had forgotten

`cuts31/05`

**Found by** an independent tester (a model) of the fixes to cuts, detaches and guests.

**How it showed.** Under `together`, one rank of a reader detached and exited at checkpoint 4. The other read to 7, detached
and exited. The producer crashed, and the run went back to 6 without the reader, and ended with 0. 0.6.0 failed loudly.

**Cause.** Cuts passed the reader's last complete checkpoint once all its ranks had left. It could not begin at such a cut, so
its detach stood.

**Fix.** In a run that rewinds by itself, no time between that checkpoint and the last put that it read is a cut. The run goes
back to 4, with the reader, until 8 is a cut. Those times are then struck from the records.

**Cost.** Such a rewind repeats more steps.

**Test.** The last two in `tests/runs/test_detached_readers_behind_the_cut.py`, and the last in `tests/simulator/test_leaving.py`.

**What failed.** The simulator's workload had been changed to keep all ranks until the last detach, which hid this. It is put
back. The first form of the fix refused to go back to the beginning when the only cuts so far were barred.
A test in `tests/runs/test_nothing_after_the_cut_is_final.py` expected the bug, for a reader of one rank. It now has both cases.

**What the model found later.** The fix had landed without one. `protocol/leaving.m` fails under the rule before it
(`cuts_strand`), and showed that the fix barred too little (`any_earlier_time`). A time *before* the reader's last checkpoint was
a cut even if the reader had left that checkpoint out, or its record had dropped it and a rewind had made the time a cut again. Going
there brought the reader back, at a `restart_time` before the cut. Such a time is now no cut. Two more tests in that file show
these cases, and both were seen to fail without the change.
