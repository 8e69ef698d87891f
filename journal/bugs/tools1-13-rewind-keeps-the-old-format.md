# 0.3.0 hung on a run that 0.4.0 had only rewound

`tools1/13`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Its brokers could not read the records, and `up` waited.

**Cause.** `rewind` wrote a new record, and left the manifest in the old format.

**Fix.** It raises the format first, as a start does.

**Cost.** None.

**Test.** `test_a_rewind_leaves_no_run_in_the_format_of_an_earlier_release` in tests/runs/test_files_of_an_edit.py.
