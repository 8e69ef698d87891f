# A later program's `|| true` forgave the model

`tools40/04`, which the fix of `jobs32/02` missed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With `python ocean.py | tee log; rm -f core || true`, a model that closed and exited with 3 at step 13 of 20 gave the job
the status 0.

**Cause.** Any `|| true` at the command's end counted, whichever statement it belonged to.

**Fix.** It counts only if it covers the whole command. After a `;` or a line's end, the words do not say which statement is the model's.

**Cost.** `ulimit -c 0; ./m || true` now needs brackets, if the model is meant to fail with steps left.

**Test.** `test_only_the_shells_own_words_count`, in `tests/launch/test_hidden_exits.py`. The three cases with `rm` were seen to fail without the fix.
