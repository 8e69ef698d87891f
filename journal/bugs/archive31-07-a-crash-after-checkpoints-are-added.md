# A crash failed the job just after the archiver was given checkpoints

`archive31/07`

**Found by** an independent tester (a model) of the fixes to archives and recordings. 0.6.0 has it too.

**How it showed.** Under `recover = "together"`, an edit gave an archiver of means `checkpoint_every`. A model crashed before the next cut.
That job and the next ended with "The run cannot go back to 4d. It keeps t=0". Undoing the edit let the run finish.

**Cause.** A reader without checkpoints repeats only the reads that a rewind forgets. One with checkpoints repeats every read from the
cut on, which needs lagged steps and means from before it. The edit kept the cut's steps as the old reader needed them. That broke any
lagged or reduced input, in three ways, by where the reader stood:

| The reader was | What was missing | Fix |
| --- | --- | --- |
| At the cut | The cut's copy lacked the steps that the feed still had | The edit makes that copy anew |
| Past it, as an archiver is | Those steps had been released | A rewind leaves it where it began (`repeats_from`), unless it goes to the run's beginning |
| Behind it | Its reads were released as it made them, and its next join was refused | They are kept until its checkpoint reaches the cut |

**Cost.** None for other runs.

**Test.** tests/runs/test_checkpoints_added_by_an_edit.py. Its first test was an expected failure. Cases of each of the three kinds were
seen to fail without the fix.

**Wrong guess.** That the archiver's record had no cut. It shares the run's from the edit on. A first test, whose archiver read snapshots
with no lag, did not show the bug.
