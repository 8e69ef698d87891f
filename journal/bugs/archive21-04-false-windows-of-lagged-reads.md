# A replay gave lagged reads false windows after an edit

`archive21/04`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. 0.6.0 has it too.

**How it showed.** Two reads after an edit of the producer's period differed from the live ones, such as (151200,
216000) for (172800, 216000).

**Cause.** The replay worked a window out from a run file. A read that holds puts from before the edit has the window of
neither.

**Fix.** One rank records each read's window. A recording without them is replayed as before, and 0.6.0 ignores the
file.

**Cost.** One more synced write in each recorded get of that rank. It was not timed.

**Test.** `test_a_lagged_mean_keeps_its_windows_across_an_edit_of_the_period` in
tests/runs/test_recording_keeps_each_jobs_past.py.
