# After a power cut, a merge's `next_time` named a read that was gone

`record4/02`

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** A reader without checkpoints began at `next_time`, and got `StepReleased`. Its shard had been saved during a get, with one part
read and the other not. The first part's producer had since released that read, and taken a checkpoint.

**Cause.** A merge goes back to a part's last read if the part can repeat it. `ReadCursor.can_repeat` went by the cursor alone, which the cut had set back.

**Fix.** Where reads may have been released, it asks the producers too.

**Cost.** One more question for each part, in a merge's first `next_time` after a close or a power cut, and in a guest's.

**Test.** The last in `tests/runs/test_merges_under_faults.py`, seen to fail without the fix.
