# An archiver's new command let an edit drop a field that it had yet to write

`last3/03`

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** One edit changed the command of an archiver behind a script, and removed a field. The saved days
lacked that field.

**Cause.** The fix of `edits2/03` forgot that the component archives, which also turned off the refusal.

**Fix.** The refusal goes by the last job, whatever the command is now.

**Cost.** A model that replaces an archiver cannot lose such a field in the same edit.

**Test.** `tests/apps/test_what_an_edit_inherits.py`,
`test_a_new_command_does_not_let_an_edit_drop_what_an_archiver_has_yet_to_write`.
