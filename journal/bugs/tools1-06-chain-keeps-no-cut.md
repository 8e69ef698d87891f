# A one-way chain of four models kept no cut

`tools1/06`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `rewind` could go only to t=0.

**Cause.** A producer kept six times that might become cuts, but the leads add up along a chain.

**Fix.** It keeps four for each link of the longest chain of models with checkpoints, and at least six. Three for each link, as
the limit on a consumer's checkpoints suggests, was too few: a model takes its checkpoint before the put that is held. Leads
through a model without checkpoints are not counted.

**Cost.** With a chain of three or more, brokers may keep more, and the estimate of disk space rises to match.

**Test.** `test_the_first_of_a_chain_of_models_keeps_the_cut_of_the_last` in tests/runs/test_edits_and_cuts.py.
