# An interrupt hid the error of a put that had not waited

`disks9/01`

**Found by** a developer (a model), with `python -m tests.chaos.combinations --first 410004 --uneven --archive`. It depends on timing.

**How it showed.** During a `down`, an interrupted put was made again, and raised "puts go in order" for the step before. Tests then showed
worse: `close` returned though that step was never saved, and a `ReplayMismatch` was never raised.

**Cause.** The next call takes a failed put out of flight, and then raises its error. An interrupt in between replaced the error, and only the
put's receipt could still tell.

**Fix.** The link remembers that put until its error has passed the outermost handler of a call, after which no signal is handled inside
Gridlink. Until then each put, checkpoint or close raises it again.

Leaving the put in flight was rejected: a `close` in a `finally` would then repeat an error that the model had caught.

A `close` that has such an error ends the link. If that ending was interrupted, a second `close` used to return, as on any link that has
ended. It now raises the error, once.

**Cost.** After an interrupt, a put may first wait for another output's put.

**Test.** `tests/runs/test_errors_that_an_interrupt_hides.py`.
