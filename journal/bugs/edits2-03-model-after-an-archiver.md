# A model that took over from an archiver got the old units

`edits2/03`

**Found by** an independent tester (a model) of the fixes to edits and the archiver.

**How it showed.** One edit gave an archiver's component the user's program and `degC`. Its first read was in kelvins.

**Cause.** The edit believed the stored note that the component archives, which is cleared only at the next join.

**Fix.** The note holds only while `command` is unchanged. Left: where the command stays the same, or is absent, and
another program is started in the same job as an edit of units, nothing tells the edit so.

**Cost.** An archiver behind a wrapper whose command changes is treated as a model in that one edit.

**Test.** tests/apps/test_what_an_edit_inherits.py, `test_a_model_that_takes_over_from_an_archiver_gets_its_own_units`.
