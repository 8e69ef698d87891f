# `close` in a signal handler ran in the middle of a call

`leads/08`, `leads/09`

**Found by** an independent tester (a model) of the leads that others had left.

**How it showed.** A get that never returned counted as made. During a put, the handler waited for `lost` and raised
`NotSaved`.

**Cause.** The link's lock is re-entrant, and a call is taken back only when the exception reaches it.

**Fix.** `close` looks up its own thread's stack for a call of the same link, and takes that back first, as an interrupt
would.

**Cost.** None in other calls.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`, the two tests of a handler that closes the link.

**What failed.** A flag in the link would not do: a get's last lines run without the lock, where another thread's
`close` must take nothing back.
