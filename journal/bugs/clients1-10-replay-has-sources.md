# In a replay has_sources was always true

`clients1/10`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A rank over land took another branch than in the run.

**Cause.** It was not recorded.

**Fix.** Each rank notes its cells without sources in `HASH.sourceless`. A replayed rank has none if all its cells are masked or
were recorded so, and gives `None` before its first get. The archiver and the viewer do not pace themselves in a replay.

**Cost.** None.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_replay_knows_which_ranks_had_sources`.

A first fix noted whole ranks, which misled a replay on more ranks (`test_a_replay_on_more_ranks_knows_which_have_sources`).

**Recordings by 0.4.0** have no such note, and a cell whose source was invalid at every step has the same bytes as a cell with none.
So the answer is `None` until a frame has a fraction.
