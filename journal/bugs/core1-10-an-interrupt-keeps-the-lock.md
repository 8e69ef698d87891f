# An interrupted get with a timeout kept the link's lock

`core1/10`

**Found by** an independent tester (a model) of the core.

**How it showed.** Every other thread then hung on the link.

**Cause.** A handler can run between the return of `acquire` and the store of its result.

**Fix.** The lock is taken and noted in one step, within C.

**Cost.** None.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`,
`test_a_timed_get_that_is_broken_off_as_its_turn_comes_lets_others_have_theirs`.
