# A restored `run.json` gave one field another's values

`tools1/02`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the restore that its error advises, `sst` held the values of `ice`.

**Cause.** Nothing tied the manifest to the version of the run that the shards have.

**Fix.** An edit counts itself, and writes the edited run into the store too. An older manifest is mended from that, and an older
store is refused. Edits that 0.4.0 made left no such record.

**Cost.** One record, and one more opening of the store at each start.

**Test.** `test_a_manifest_from_before_an_edit_gives_no_field_another_s_values` and the next in
tests/runs/test_files_of_an_edit.py.
