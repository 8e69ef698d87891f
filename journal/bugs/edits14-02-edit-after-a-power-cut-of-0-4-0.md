# An edit after a power cut under 0.4.0 gave reads a second value

`edits14/02`

**Found by** an independent tester (a model) of edits.

**How it showed.** A job of 0.4.0 with copies in memory was killed past its checkpoint. After `up`, `down`, the upgrade and an edit of
`ranks` or an `expr`, the replayed reads had other values, with no error.

**Cause.** An edit begins past the puts in `ShardState.lost`. 0.4.0 kept no digests, so that is empty, and nothing seemed to lie past the restart.

**Fix.** `refuse_unknown_loss` refuses an edit if a shard of an exact producer was rolled back in this history, its loss was not traced,
and no exact producer has joined since the brokers last started. A rewind or one job ends the refusal.

**Options that were rejected.** Refusing on `recovered_in` alone: only a rewind clears it, so a cut of long ago would refuse every later edit.
Refusing only edits of values: any other edit begins the shards anew, and forgets the cut. Refusing until the replay is whole: nothing
records how far the lost job came.

**Cost.** One `rewind`, or one job of the unedited run. A run that had such a cut long ago pays it too, if its brokers were last
started and stopped with no job.

**Still open.** The edit is taken after a job that made only some lost steps again, and in a run that `gridlink rewind` would refuse,
since there the refusal might have no way forward. From the code, not tried: also if the cut came before the producer's first checkpoint.

**Test.** `tests/runs/test_edit_after_a_power_cut_of_0_4_0.py`. The half-made replay is in `tests/known_issues/test_gains_and_upgrades.py`.

**The refusal caused `last16/04`,** which an independent tester (a model) found, and which is open. A power cut of synced copies
also marks a shard as untraced, so an edit after a later cut is refused without need. The refusal was kept, since one job
ends it, and the old bug was a wrong answer. No fix was tried. `tests/known_issues/test_edit_after_two_power_cuts.py` shows it.
