# A detached archiver's abandoned days stayed, where machines shared no folder

`tools50/02`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** On four machines with a folder each, the archiver was detached and the run rewound. Its abandoned days stayed through two more jobs, with no warning.

**Cause.** A job's end leaves the files to an archiver that will go on, and asked the last status whether it was detached. Only some machines keep one.

**Fix.** The note that each broker leaves at a stop names the detached components, beside the rewinds.

**Cost.** None.

**Test.** `test_a_detached_archivers_days_are_taken_back_where_no_status_was_kept`, in tests/launch/test_archives_of_machines_apart.py, seen to fail without the fix.
