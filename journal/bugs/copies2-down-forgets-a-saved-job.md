# An unanswered `down` erased the note that the last job was saved

`copies2`, a lead without a script

**Found by** an independent tester (a model) of the fixes to copies and the launcher.

**How it showed.** After one `down` that met a silent seed, every later `down` on that machine failed, though all was
saved.

**Cause.** `_settle_apart` wrote `saved = false` after any failure.

**Fix.** A `down` that nobody answers still fails, and leaves the note as it is.

**Cost.** None.

**Test.** `test_an_earlier_stop_does_not_count_while_a_seed_runs`, which now goes on to stop that seed.
