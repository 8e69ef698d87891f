# A replay skipped every read before an edit of the producer's period

`archive/04`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** `due` was false for them, and the replay exited with 0.

**Cause.** The label had only the latest run file, whose first read is at the edit.

**Fix.** The label keeps each earlier run file, with the reads that were made under it. In a recording that 0.6.0 took past an edit, a read is due if
it has a frame, but its `window` follows the later period.

**Cost.** One run file in the label for each such edit.

**Test.** `test_reads_from_before_an_edit_of_the_period_keep_their_windows` in tests/runs/test_recording_keeps_each_jobs_past.py.
