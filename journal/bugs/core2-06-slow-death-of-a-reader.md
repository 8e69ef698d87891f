# A reader that closed as it crashed lost its steps, and `run` exited with 0

`core2/06`

**Found by** an independent tester (a model) of the fixes to the core.

**How it showed.** It closed in `finally` and took longer than `lost` to exit. Restarted, it had made 13 of 40 reads.

**Cause.** A close is final after `lost`, and the supervisor did not look whether steps had gone since.

**Fix.** The supervisor fails the run, and names the input, if it would restart a reader without checkpoints over a gap.

**Cost.** Such a run ends, and its reader's steps are still gone. They cannot be held for ever, since a model may close
and then work for hours.

**Test.** `tests/launch/test_what_a_crash_is_blamed_on.py`,
`test_a_reader_whose_steps_went_between_its_close_and_its_crash_fails_the_run`.
