# A replay that differed after a power cut was served

`K9`

**Found by** an independent tester (a model).

**How it showed.** With copies in memory, one consumer read 1.0, and a power cut took the step. The producer replayed it
with 2.0, and got `ReplayMismatch`. Another consumer then read 2.0 with no error.

**Cause.** `ShardState.apply` saved the put before it compared the lost digest. That was
[chosen](../digests-on-disk.md), so that a model could go on.

**Fix.** `FarHolder._put` compares first, and saves nothing unless the digests agree or `replay = "keep-first"`. The
chaos checker now also demands that no power cut gives a step a second version.

**Cost.** A model that catches the error can no longer go on with its next put. It needs `"keep-first"`.

**Test.** `test_a_replay_that_differs_after_a_power_cut_is_not_served`, in
`tests/runs/test_replays_after_a_power_cut.py`.

**What failed.** The chaos models were just such programs, and failed once this was fixed. They now put the step again
with its first values.
