# Running brokers ignored the coordinator after `recover`

`known/33`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** The recovered records began from an old term, and brokers that had followed a later one stayed
"down".

**Cause.** A broker follows only a term at least as high as its last.

**Fix.** It answers a lower one with `TermTooLow`, and that coordinator stands again in a higher term. The test then
showed a second fault: a move that only a disk told of made the coordinator distrust the holders' memory, and declare
the shard lost. Running brokers now bring the placements that they know.

**Cost.** None.

**Test.** `test_brokers_that_kept_running_follow_a_coordinator_whose_terms_have_gone_back`.
