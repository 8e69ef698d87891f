# `--redecompose` skipped a put whose values the mask had hidden

`standins41/04`

**Found by** an independent tester (a model) of stand-ins, from a developer's lead.

**How it showed.** A stand-in's rank stopped at values that the mask's sample had missed. The next job, with one rank and
`--redecompose`, exited with 0 and without them.

**Cause.** The rank that stopped had no unmasked cell, so the put was whole without it, and the new rank began after it.

**Fix.** The note of a miss names the put and one of the cells. The rank that has that cell stops again if it would skip the put, while
its files still have a value there. A rewind, `--keep-mask`, or the put itself settles the note. Checking the rank's masked cells instead
was rejected, since the mask may have widened for a later miss.

**Cost.** A listing of the notes at each start. A job whose files no longer covered that time could not check, and at first went on
([standins42/01](standins42-01-later-files-skip-a-missed-put.md)).

**Test.** tests/bindings/test_missed_records.py::test_other_ranks_do_not_skip_the_put. It was seen to fail without the fix.
Its first form had a race: the job could end between the model's get and its checkpoint, where `--redecompose` is rightly refused.
A slow model showed that. The stand-in's rank now fails only once the model has ended.
