# An edit forgot what a power cut had taken

`tools3/01`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A power cut took steps that had been read. After `up`, `down` and an edit, the model put them again with other
values, and got no `ReplayMismatch`. Two consumers then had two versions of a step.

**Cause.** A carryover had the digests of saved steps, and not those of lost ones.

**Fix.** It has both. A new rank takes them on the same terms: it has an old rank's cells, and the output has the same fields. A
rewind since the edit drops them, as it does in a shard.

On changed cells or fields, a digest of the old piece says nothing, and the piece is gone. So other ranks or fields are refused
until the steps have been put again, or the run is rewound. Only a rank knows its cells, so other cells are refused at `join`.
`replay = "rewind"` needs neither.

**What failed.** The rank first looked for a rewind in the manifest, which has none until the next edit. It asks the coordinator.

**Cost.** One optional field in a carryover. An exact model that resumes on fewer ranks after such a crash needs a `rewind` first.

**Test.** `tests/runs/test_edit_after_a_power_cut.py`.
