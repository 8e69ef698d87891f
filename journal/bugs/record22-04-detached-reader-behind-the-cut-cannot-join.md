# A detached reader that is behind the cut can never join again

`record22/04`

**Found by** an independent tester (a model) of records under faults, and of the fixes to closing puts.

**How it shows.** Under `"together"`, two ranks of a reader have detached, and are at checkpoints 8 and 12. A model
crashes, and the run goes back to 16. The faster rank's join raises `ReplayMismatch` until the restarts are used up.
`gridlink rewind` and a new job do not help. 0.6.0 has this too.

**Cause.** Cuts do not wait for a detached reader, so its `restart_time` is before the cut. `rewind` lowers a rank's
checkpoint only to the cut, while the join asks whether the rank is past `restart_time`.

**Open.** No fix was tried or landed. That check guards against a wrong replay, so loosening it is not plainly safe.

**Test.** `test_a_detached_reader_whose_ranks_are_at_different_checkpoints_joins_after_a_rewind`, an expected failure in
`tests/known_issues/test_detached_and_closing.py`.
