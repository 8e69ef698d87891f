# A moved experiment could not be rewound past an edit

`operator/05`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** `rewind` failed with "No such file", for the map's old path.

**Cause.** It looked for changes in the map at the stored path.

**Fix.** A map that is gone counts as unchanged. The next start compares the one that its run file names.

**Cost.** None.

**Test.** `test_a_rewind_past_an_edit_needs_no_map_where_it_was` in tests/runs/test_edits_and_the_users_files.py.
