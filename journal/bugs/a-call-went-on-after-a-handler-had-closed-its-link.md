# A call went on after a signal's handler had closed its link

`clients9/10`, `clients9/11`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A handler closed the link and returned. The get that it had interrupted gave its frame, and the next life
read that step again. More often the call raised a bare `ValueError`. Our test then found worse: a put with `wait=False` could
return, and never be saved. A handler that only read `restart_time` could fail a put with `AssertionError`. 0.4.0 had them too.

**Cause.** `close` took the enclosing call for one that never ends. `restart_time` served the sockets under it.

**Fix.** Such a close leaves a mark, which a put and a get look at after their last call. They then raise `UsageError`, as does
any call that stumbles over the closed link. Inside another call, `restart_time` does not serve the sockets.

The tester's lead of a put by a handler proved to lose an acknowledged put, with `DataLost`: the two commits took one place in
the ring. A put or get inside another call is now refused, and so is a checkpoint there while a put is in flight.

**Cost.** Two tests of a flag in each call. A handler that made a last put, and mostly got away with it, must now set a flag.

**Test.** `tests/runs/test_handlers_that_return.py` runs the handler at every point of a call in turn.

**Rejected.** To refuse every call from a handler. A checkpoint on SIGTERM is ordinary use.
