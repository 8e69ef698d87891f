# In a replay has_sources was always true

`clients1/10`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A rank over land took another branch than in the run.

**Cause.** It was not recorded.

**Fix.** A rank without sources leaves a file `HASH.sourceless`. A replayed rank has none if all its cells are masked or
were recorded so, and gives `None` before its first get. The archiver and the viewer do not pace themselves in a replay.

**Cost.** None.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_replay_knows_which_ranks_had_sources`.

**Left.** It is known for each recorded rank, not each cell. A replay on a finer decomposition, or of a recording by
0.4.0, may still say true.
