# A model that led by many cuts had dropped the one that was needed

`history/03`

**Found by** an independent tester (a model) who checked clients' records under faults.

**How it showed.** With `replay = "rewind"`, daily checkpoints and a monthly mean, one crash gave "It keeps t=0", in
every later job too.

**Cause.** Only `together` counted how far one model can lead another. Other runs kept the newest six copies.

**Fix.** `cuts_apart` counts the lead in every run. By [the rule for runs that rewind by
themselves](../nothing-after-the-cut-is-final.md), such a run drops no copy at all.

**Cost.** `plan` and the check for room count those cuts, so they may ask for more disk.

**Test.** `test_a_model_that_leads_by_many_cuts_keeps_its_part_filled_means`, in
`tests/runs/test_nothing_after_the_cut_is_final.py`.
