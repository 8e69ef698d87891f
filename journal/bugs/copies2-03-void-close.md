# A second crash ended the run, for a close that was void

`copies2/03`

**Found by** an independent tester (a model) of the fixes to copies and the launcher.

**How it showed.** A rank closed on the supervisor's own SIGTERM. When another crashed before the rejoin, the run
failed.

**Cause.** That life still counted as one that had ended its stream.

**Fix.** A life that has been replaced misleads nobody.

**Cost.** None.

**Test.** `tests/launch/test_what_a_crash_is_blamed_on.py`,
`test_a_life_that_closes_after_it_was_replaced_has_misled_nobody`.
