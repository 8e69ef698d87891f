# After a power cut, an edit changed reads that had been made

`tools9/08`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The models had come to t=70, past a checkpoint at 40. An edited `expr` held from 40, and an exact model's replay
raised `ReplayMismatch`.

**Cause.** An edit went by the saved puts and the cursors, both of which the power cut had set back.

**Fix.** The puts of an exact model that only their digests tell of count too. If it has any past its checkpoint, its inputs count as read
past it, so an edit of `normalize` or `weights` waits for the replay or a rewind. Both are then as after an orderly stop.

**Cost.** A new input also begins only past the lost puts.

**Test.** The last two in `tests/runs/test_edit_after_a_power_cut.py`.
