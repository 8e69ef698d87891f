# A dead rank's last cursor made its read count

`late-cursor`

**Found by** a developer (a model), while comparing the new model `protocol/take_back.m` with the code.

**How it showed.** A rank was killed after its get had sent its cursor, and before it returned. Its broker lived, and the far holder was
slow for a moment. `next_time` was past that read, in 3 runs of 3.

**Cause.** The cursor goes by way of far, so near saw the rank's connection end first. `Sessions.author` still gave the ended session,
which has no segment. `CursorReporter.heard` took it for a live rank on another machine, and dropped the word that showed the get unreturned.

**Fix.** A call of an ended session changes nothing of what near watches.

**Cost.** None.

**Test.** `tests/runs/test_a_cursor_that_outlives_its_rank.py`, which gives 40 for 30 without the fix, and the variant `dead_rank_heard`.

**What failed.** The checker did not find it: the model's first form assumed that an ended session is no author, and held. The bug showed
on checking that assumption.
