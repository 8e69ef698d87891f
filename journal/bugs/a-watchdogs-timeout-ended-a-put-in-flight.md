# A watchdog's `Timeout` ended a put in flight

`core10/04`

**Found by** an independent tester (a model) of the core's fixes.

**How it showed.** A handler raised `gridlink.Timeout` while a put waited for an earlier one with `wait=False`. That earlier put
was cancelled, so the call could not be made again. 0.4.0 did the same. Since the fix of hidden errors, the next put to another
output also raised the watchdog's error again.

**Cause.** Two handlers of `GridlinkError` took the model's own for the put's.

**Fix.** Both pass it on as an interrupt.

**Cost.** None.

**Test.** The last in `tests/runs/test_calls_that_are_broken_off.py`.
