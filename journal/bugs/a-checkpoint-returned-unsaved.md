# A checkpoint returned with nothing saved

`K31, K45`

**Found by** independent testers (models) of the promises.

**How it showed.** In a run that rewinds by itself, a checkpoint was deferred until the next put of an output with a
`between` reader, even if no reader needed that put. Without it the checkpoint never counted. The put ignored
`wait=False`, and some edits of `checkpoint_every` were refused.

**Cause.** The checkpoint waited for the put, though only the cut needs it.

**Fix.** By [the rule for puts ahead](../a-cut-holds-the-puts-it-needs.md), no checkpoint is deferred.

**Cost.** See that entry.

**Test.** `test_a_checkpoint_is_saved_at_once_and_its_cut_waits_for_the_put`, in
`tests/runs/test_put_ahead_of_a_cut.py`.
