# A model that took over from an archiver got the old units

`edits2/03`

**Found by** an independent tester (a model) of the fixes to edits and the archiver.

**How it showed.** One edit gave an archiver's component the user's program and `degC`. Its first read was in kelvins.

**Cause.** The edit believed the stored note that the component archives, which is cleared only at the next join.

**Fix.** The note holds only while `command` is unchanged. Where it stays the same, or is absent, nothing tells the edit
of another program. So the edit marks the fields that it left in their old units, and any program but the archiver converts
them when it joins. One that no conversion fits is in the frame as `NAME.archived`.

**Cost.** An archiver behind a wrapper whose command changes is treated as a model in that one edit.

**Test.** tests/apps/test_what_an_edit_inherits.py, `test_a_model_that_takes_over_from_an_archiver_gets_its_own_units`, and
tests/apps/test_model_after_an_archiver.py.
