# A put ahead was read, lost and replaced

`K23, K64`

**Found by** a review (by a model) of the journal's leads.

**How it showed.** A `between` reader without checkpoints had used the put after a cut, and a power cut took it. After a
rewind, reads from before the cut came again with other values.

**Cause.** That put was only in memory, and `rewind` asked only about readers with checkpoints.

**Fix.** By [the rule for puts ahead](../a-cut-holds-the-puts-it-needs.md), it is synced before anyone sees it.

**Cost.** One more sync for each cut and such output.

**Test.** `test_a_reader_without_checkpoints_uses_no_put_ahead_that_a_power_cut_could_take`, in
`tests/runs/test_put_ahead_of_a_cut.py`.
