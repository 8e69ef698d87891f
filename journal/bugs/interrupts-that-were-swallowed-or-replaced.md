# An interrupt could be swallowed, or replaced by another error

`core6/13`

**Found by** an independent tester (a model) of the core. It showed the first, and read the second in the code.

**How it showed.** After an interrupt in the middle of a dial, leaving the `with` block raised `FileNotFoundError` in place of
the model's `KeyboardInterrupt`. A signal handler's `ValueError` was lost if it came while a frame was built.

**Cause.** Closing assumed that every connection had been registered. And a `ValueError` there was taken for torn rows,
whoever had raised it.

**Fix.** Closing allows for a half-made connection. Each place in a put or get that swallows an error first passes on one
that the model's code has raised, as those for `OSError` did.

**Cost.** None.

**Test.** The last two in `tests/runs/test_calls_that_are_broken_off.py`.
