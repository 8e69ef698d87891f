# A model that printed "°C" made `run` crash

`specs/10`

**Found by** an independent tester (a model) of Gridlink's assumptions about the systems that it runs on.

**How it showed.** In a Latin-1 locale, `run` died of `UnicodeEncodeError` and ended all components.

**Cause.** Logs were decoded as UTF-8, and the replacement character could not be printed.

**Fix.** They are decoded by the locale, and standard output replaces what it cannot encode.

**Cost.** None.

**Test.** `test_output_that_the_terminal_cannot_show_does_not_end_the_run` in `tests/launch/test_run_needs_evidence.py`.
