# An edit forgot that a replay could not be compared

`disks7/04`

**Found by** an independent tester (a model) of the fixes to disks.

**How it showed.** A shared disk filled, and the job was killed. After `up`, `down` and an edit, a replay with other values was
taken, and two consumers had two versions of a step.

**Cause.** A full disk drops a shard's digests, and leaves only `ShardState.untraced`. An edit begins every shard anew.

**Fix.** The edit is refused until the run is rewound, or the producer has been told.

**Cost.** One `rewind`, or one start of the unedited run.

**Test.** `tests/runs/test_edit_after_a_power_cut.py`.
