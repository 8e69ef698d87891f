# A handler's get made the broker forget a held put

`core13/02`

**Found by** an independent tester (a model) of the core.

**How it showed.** A put was held for a slow reader. A signal's handler made a get, and returned. The reader caught up,
but the put waited on, and status said that nobody was held up.

**Cause.** The near holder keeps one wait for each rank. The get's took the place of the put's.

**Fix.** The rank notes that a call was displaced. At its next tick that call attaches anew, which sends it again, as
after a broken connection. Refusing the handler's call was rejected, since a last put on SIGTERM is what handlers are for.
So was sending just the one message again: the holder gives a read only once on an attachment.

**Cost.** Up to a quarter of a second, after such a handler.

**Test.** `test_a_held_put_goes_on_after_a_handlers_get` in `tests/runs/test_handlers_that_return.py`.

**The first fix caused `core14/03`.** It attached before the tick looked at the holders, so with a timer that made such a
call in every tick they seemed never to answer. It now attaches last, and a tick in which it was displaced counts as served, also for the
handler's own polls. Each of those three was found only after the one before. Such a timer restarts the count of `stalled`.
`test_a_held_put_outlasts_a_timer_that_polls_at_every_tick` shows it.
