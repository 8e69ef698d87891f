# An edit forgot what a power cut had taken

`tools3/01`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A power cut took steps that had been read. After `up`, `down` and an edit, the model put them again with other
values, and got no `ReplayMismatch`. Two consumers then had two versions of a step.

**Cause.** A carryover had the digests of saved steps, and not those of lost ones.

**Fix.** It has both. A new rank takes them on the same terms: it has an old rank's cells, and the output has the same fields. A
rewind since the edit drops them, as it does in a shard.

**What is left.** On changed cells or fields, a digest of the old piece says nothing, and the piece is gone. The manual's limit
for changed cells says so. A refusal would keep an exact model from resuming on fewer machines after a crash.
`replay = "rewind"` has no such gap.

**Cost.** One optional field in a carryover.

**Test.** `tests/runs/test_edit_after_a_power_cut.py`.
