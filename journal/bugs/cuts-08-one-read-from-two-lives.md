# Under `together`, one read held two lives of a model

`cuts/08`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** Models were started by hand. The slower rank of a crashed one joined again with no rewind, and a
reader got a field that was half of each life.

**Cause.** Only a rank that was itself past the cut was refused.

**Fix.** `RankState.open_life` remembers a life that has not closed in good order. No other joins before a rewind.

**Cost.** A crash before the first put needs a rewind too.

**Test.** `test_no_rank_of_a_crashed_model_goes_on_without_a_rewind`, in
`tests/runs/test_nothing_after_the_cut_is_final.py`.
