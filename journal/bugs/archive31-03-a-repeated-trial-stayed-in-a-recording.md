# A trial that was run twice stayed in a recording

`archive31/03`

**Found by** an independent tester (a model) of the fixes to archives and recordings. The fix of archive21/03 missed it.

**How it showed.** After a return to the newer backup, a replay gave the trial's frames.

**Cause.** The second trial removed the first one's signature, and signed no frame that was there already.

**Fix.** It signs beside the first. Frames are abandoned only if all who signed for them are.

**Cost.** One more empty file for each abandoned life.

**Test.** `test_a_return_to_a_newer_backup_replays_no_other_frame_of_a_trial` in
tests/runs/test_recording_keeps_each_jobs_past.py.
