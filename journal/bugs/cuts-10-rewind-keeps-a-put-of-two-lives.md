# A rewind kept a put that was half of each life

`cuts/10`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** With `replay = "rewind"`, a restarted model completed a cut before its replay differed. The rewind
went to that cut, and kept one rank's put from each life.

**Cause.** Such a model first restarted alone, and its earlier life's put counted for its checkpoint.

**Fix.** By [the rule for runs that rewind by themselves](../nothing-after-the-cut-is-final.md), it never replays.

**Cost.** Each of its crashes rewinds the run.

**Test.** `test_no_rank_of_a_crashed_model_goes_on_without_a_rewind`, in
`tests/runs/test_nothing_after_the_cut_is_final.py`.
