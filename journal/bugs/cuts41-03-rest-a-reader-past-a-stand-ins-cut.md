# One cut was never made if a reader gained checkpoints ahead of a stand-in's cut

`cuts41-03-rest`

**Found by** a developer (a model) who read the fix of `cuts41/03`.

**How it shows.** Under `together`, a stand-in has put past the cut at 40, and an archiver with a lag of 20 has read up to 70. An edit gives
it checkpoints. A rewind to 40 takes it to 60, and 60 never becomes a cut. By reading, jobs of one interval would then repeat for ever.

**Cause.** `Edit._record` counts the cuts before `until` as the reader's, but not `until` itself, to which the rewind takes it.

**Fix.** It counts `until` too. That costs nothing.

**Test.** `test_the_time_to_which_a_rewind_takes_it_can_become_a_cut` in tests/runs/test_checkpoints_added_by_an_edit.py, which was an expected failure.
