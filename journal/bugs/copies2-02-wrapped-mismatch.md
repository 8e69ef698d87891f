# A wrapped `ReplayMismatch` no longer rewound the run

`copies2/02`

**Found by** an independent tester (a model) of the fixes to copies and the launcher.

**How it showed.** A model that logged the error and exited, or raised another from it, was restarted without a rewind.

**Cause.** After the fix of `specs/05`, only the outermost exception counted.

**Fix.** The rank and the supervisor both follow the chain of causes.

**Cost.** None.

**Test.** `tests/launch/test_what_a_crash_is_blamed_on.py`, `test_a_rank_tells_of_a_mismatch_that_it_has_wrapped` and
`test_a_mismatch_is_found_in_a_chained_traceback`.
