# A handler's put was forgotten while an earlier one was acknowledged

`last16/02`, `last16/03`. Both are in 0.4.0.

**Found by** an independent tester (a model) of the fix of `last15/02`.

**How it showed.** A get was hearing the answer to a put that had not waited, when a handler made the next such put. That put
was forgotten. With a holder's death and an interrupt, `close` returned without it. A handler's `receipt.wait()` in that moment
raised a false `NotSaved`.

**Cause.** Only a commit through shared memory was closed to a handler, and only to its puts, gets and checkpoints.

**Fix.** Every acknowledgement is, and to every call that may wait.

**Cost.** One Python call for each put. No tester has tried this fix.

**Test.** `test_a_handler_neither_puts_nor_waits_while_a_get_hears_of_an_earlier_put` in `tests/runs/test_handlers_that_return.py`.
