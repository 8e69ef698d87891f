# A merge could be edited into a plain input

`experiments/16`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** The consumer's saved steps were dropped, and it got the `initial` file's values in mid-run.

**Cause.** Only the new run file's merges were compared with the old inputs.

**Fix.** It is refused, as the reverse is.

**Cost.** None.

**Test.** `test_a_merge_does_not_become_a_plain_input` in tests/runs/test_edits_keep_every_read.py.
