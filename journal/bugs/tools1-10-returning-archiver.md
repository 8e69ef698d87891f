# An archiver that was away for a rewind kept the abandoned files

`tools1/10`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** They stayed between the files of the history that went on.

**Cause.** It took back nothing before its input's first read, which for an input that was added again lies after them.

**Fix.** For such an input, the archiver and the recorder take back from the cut itself.

**Cost.** None.

**Test.** `tests/apps/test_gained_inputs.py`,
`test_an_archiver_that_was_left_out_after_a_rewind_heeds_it_when_it_returns`.
