# A detach lets a model drop the last cut

`endings16/06`

**Found by** an independent tester (a model).

**How it showed.** Under `recover = "together"`, the only model that read the ocean detached. The ocean ran 45 cuts ahead, and dropped its copies of an archiver's part-filled mean. A rewind to the last cut was refused.

**Cause.** `cuts_apart` is worked out from the run file, which does not say who will detach.

**Fix.** A producer holds ready as many times as the coordinator remembers of its checkpoints. It uses that room only if it does run so far ahead.

**Test.** `tests/known_issues/test_detaches_and_exits.py`.
