# A rank that no model held back dropped the coming cuts

`cuts/06`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** Under `together`, a stand-in's rank outside a regional ocean ran months ahead. After one crash, only
time 0 was left.

**Cause.** Leads were bounded by component, but back-pressure is by rank. At the bound, the oldest copies went.

**Fix.** By [the rule for runs that rewind by themselves](../nothing-after-the-cut-is-final.md), the rank waits at the
bound.

**Cost.** It no longer runs ahead.

**Test.** `test_a_rank_that_no_model_holds_back_waits_for_the_next_cut`, in
`tests/runs/test_nothing_after_the_cut_is_final.py`.
