# A recording with halos could not be replayed

`clients6/01`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Ranks gave their own corners, with halos that were masked or a turn away. The same program was refused its own recording.

**Cause.** The fix of `clients1/11` asked every track to agree in every cell that it shared.

**Fix.** Each owned cell must equal its copy in some track, and takes its values only from equal copies. A halo cell with none takes any
unmasked one. Merely skipping the tracks that differ would have refused other decompositions.

**Cost.** None.

**Test.** `tests/runs/test_recording_of_own_corners.py`.
