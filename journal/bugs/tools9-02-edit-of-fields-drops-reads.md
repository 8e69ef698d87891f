# An edit of `method` or `fill` dropped unread reads

`tools9/02`, `tools9/03`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the edit, a reader got `StepReleased` at its own `next_time`.

**Cause.** Saved steps keep their old fields, so such an edit was taken to need nothing more. But one plan serves the old fields and the
new, and so asks every rank that either needs, for every read. In `02` that was a producer rank which nobody had read, and which was a put
ahead. Such a rank has kept its own floor since `tools1/09`, where 0.4.0 gave it the others'. In `03` it was a consumer rank over land, for
which no producer had kept anything.

**Fix.** The feed reaches back to those reads, with invalid cells, which the old fields do not use. Its `whole_from` marks them, so no later edit,
gain or rewind takes them for values. A rank over land that is further behind than one with sources could be refuses the edit, since the
blanks would have no bound. Refusing always was ruled out: a lagged reader that is wholly over land could never catch up.

**Cost.** An edit of fields plans the input twice, if a rank is behind what is kept.

**Test.** `tests/runs/test_edit_reaches_other_ranks.py`.
