# A signal handler's error was taken for Gridlink's own, or the network's

`clients/17`, `clients/18`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A watchdog that raised `gridlink.Timeout` lost a read. One that raised `TimeoutError` was swallowed,
and the put hung.

**Cause.** Interrupts were told from other errors by their type.

**Fix.** They are told by where they were raised. And a connection that gives up half a frame shuts its sending side, so
that nothing can follow it.

**Cost.** None.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`, `test_a_get_is_unread_whatever_kind_of_error_a_handler_raises`
and the next.
