# A handler's `TimeoutError` with an errno was swallowed

`core2/07`

**Found by** an independent tester (a model) of the fixes to the core.

**How it showed.** Fewer errors came out of a put than an alarm's handler had raised in it.

**Cause.** The fix of `clients/18` took any error with an errno for the network's, and `Congestion` suppressed every
`OSError`.

**Fix.** An error counts as the model's if its innermost frame is, whatever its errno.

**Cost.** None. A handler's own `ConnectionError` still passes for the network's.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`,
`test_a_handler_s_timeout_error_is_not_taken_for_the_network_s`.

**What failed.** The first fix missed a copy of the old rule in `wire/segment.py`, so the script still failed now and
then. `test_a_handler_s_timeout_error_comes_out_of_a_put_wherever_it_is_raised` strikes every place of a put.

That in turn took a lack of memory for a handler's error if code outside Gridlink raised it, as the simulator's does.
`ENOMEM` now always counts as the system's.
