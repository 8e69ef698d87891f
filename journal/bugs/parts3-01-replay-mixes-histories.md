# After a restored backup and other ranks, a replay gave abandoned frames

`parts3/01`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** By its split, a replay gave the old history, the new one followed by the old, or both in one frame.

**Cause.** A rank compared a frame only with its own track, and new ranks have new tracks.

**Fix.** It also compares the cells that it shares with other tracks, and cuts off those that differ. It then also cuts off
those that share cells and have only later frames. Cutting off every other track was rejected: most are those of live ranks.

**Cost.** At `join` a recording rank reads every track's list of cells. For each frame it reads that time from each track that
shares cells with its own, as with halos.

**Test.** `test_a_restored_backup_sets_aside_the_frames_of_other_ranks_too` in `tests/runs/test_recording_is_faithful.py`.
