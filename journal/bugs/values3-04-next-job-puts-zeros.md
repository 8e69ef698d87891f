# A later job put zeros over land

`values3/04`, `values3/07`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A job with a longer file put 0 K over land, and warned falsely that the run had done so before. After
an edit, on the other hand, a run that had done so was refused.

**Cause.** A run was excused if its last put had such zeros. That was judged from today's file, and from a status that is
empty after an edit.

**Fix.** No run is excused, whichever release began it. The error's advice works in a run that is under way, and the
advice that does not, a new mask, now says so.

**Cost.** A stored run with such zeros stops until its file has a `missing_value`, or loses its `standard_name`. So the
script of `values3/07`, which expects frozen lakes to pass unchanged, still fails: they cannot be told from land
(`values2-frozen-lakes.md`).

**Test.** `test_a_later_job_puts_no_zeros_whatever_the_run_has_put` and
`test_a_run_that_is_under_way_goes_on_once_its_zeros_are_marked`. They replace two that pinned the excuse.
