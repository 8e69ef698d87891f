# An edit after a job of 0.4.0 failed the archiver

`edits2/05`

**Found by** an independent tester (a model) of the fixes to edits and the archiver.

**How it showed.** With days half written by 0.4.0, an edit that `check` passed failed the next job, and could not be
undone.

**Cause.** Finishing a draft of another form needs that form's header, which 0.4.0 did not keep.

**Fix.** The header is taken from a draft whose first cells are written, or from a finished file of that form. If
there is neither, as when all finished files were moved away, a header of the right length is made: it lacks the labels
that an edit can change, and is padded. The form's name, a hash, tells the length.

**Cost.** One search of the archive for each such form.

**Test.** tests/apps/test_what_an_edit_inherits.py, `test_drafts_of_a_release_that_kept_no_headers_outlive_an_edit`.
