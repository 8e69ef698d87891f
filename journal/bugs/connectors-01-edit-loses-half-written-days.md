# An edit made an archiver of several ranks lose half-written days

`connectors/01`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** One rank was some days behind when the job ended. After an edit that added a label or a field, those
days got no file, and the job exited with 0.

**Cause.** The header's length changed, so the later rank's bytes did not fit the draft. `_contribute` returned as if it
had stored them, and the draft was deleted.

**Fix.** The header of each form is kept in the work folder (`forms.py`), and a later rank writes its values behind the
header that the draft was begun with. If the variables differ, or the draft is of 0.4.0, which kept no header, it raises
and the read is kept. A component no longer drops a draft that cannot be finished: it raises `DataLost`, and names the
draft to remove. It does the same if the read that its last life was given has been released unwritten.

**Cost.** One header for each form on disk.

**Test.** `tests/apps/test_archive_histories.py`,
`test_days_that_are_half_written_outlive_an_edit_that_lengthens_the_header` and
`test_a_component_never_passes_over_a_day_that_cannot_be_finished`.

My first version raised for every unfinished draft of a component. That broke a change to a new `--out` while the ranks
stood at different reads. So drafts before a folder's first file, and months, are still left out with a warning.
