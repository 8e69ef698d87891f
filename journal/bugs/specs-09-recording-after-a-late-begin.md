# Recording crashed a model whose run began late

`specs/09`

**Found by** an independent tester (a model) who checked the manual against the product.

**How it showed.** The first frame belonged at byte 29 trillion, and ext4 refused it.

**Cause.** Frames were placed by their time since 0.

**Fix.** Format 2 counts from `run.begin`, and begins a new file at each GiB, so a recording that starts late in a long
run works too.

**Cost.** A long recording has more files.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_run_that_begins_late_has_a_short_recording` and
`test_frames_go_on_in_further_files_and_are_cut_off_there_too`.
