# An edit after a power cut under 0.4.0 gave reads a second value

`edits14/02`

**Found by** an independent tester (a model) of edits.

**How it showed.** A job of 0.4.0 with copies in memory was killed past its checkpoint. After `up`, `down`, the upgrade and an edit of
`ranks` or an `expr`, the replayed reads had other values, with no error.

**Cause.** An edit begins past the puts in `ShardState.lost`. 0.4.0 kept no digests, so that is empty, and nothing seemed to lie past the restart.

**A first fix** refused edits until a rewind or any job. A job that made only some lost steps again ended that too soon, and a run with no
cut to rewind to was never refused. It also caused `last16/04`: a power cut of synced copies, which loses no put, marked the shard as untraced.

**Fix.** `refuse_unknown_loss` refuses until a rewind, or until every struck rank has put as far as `overdue_from` of its readers'
checkpoints, which no put of the lost job can have passed. Today's checkpoints will not do, since no put ever passes that bound. So the
shard notes them when it first starts after the cut. Only a rollback now changes `loss_traced`.

**Cost.** With a reader that takes no checkpoints, only a rewind ends the refusal, however long ago the cut was. So that no run is left
without a way on, the message names `replay = "keep-first"`, by which the user vouches for the replay.

**Tests.** `tests/runs/test_edit_after_a_power_cut_of_0_4_0.py`.
