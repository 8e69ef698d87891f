# A second `close` returned, and the last put was lost

`clients/03`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `close` raised `NotSaved`. Called again, as the manual says, it returned at once.

**Cause.** Any error in `close` aborted the link, which dropped the put in flight.

**Fix.** After `NotSaved` or an interrupt the link stays open. Leaving a `with` block still ends it.

**Cost.** None.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`, `test_a_close_that_could_not_save_its_put_may_be_made_again`.

**What failed.** At first the link allowed other calls after its `Close` was sent: see `core2/01`.
