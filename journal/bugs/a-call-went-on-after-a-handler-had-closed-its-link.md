# A call went on after a signal's handler had closed its link

`clients9/10`, `clients9/11`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A handler closed the link and returned. The get that it had interrupted gave its frame, and the next life
read that step again. More often the call raised a bare `ValueError`. Our test then found worse: a put with `wait=False` could
return, and never be saved. A handler that only read `restart_time` could fail a put with `AssertionError`. 0.4.0 had them too.

**Cause.** `close` took the enclosing call for one that never ends. `restart_time` served the sockets under it.

**Fix.** Such a close leaves a mark, which a put and a get look at after their last call. They then raise `UsageError`, as does
any call that stumbles over the closed link. Inside another call, `restart_time` does not serve the sockets.

**Cost.** One test of a flag in each call.

**Test.** `tests/runs/test_handlers_that_return.py` runs the handler at every point of a call in turn.

**Rejected.** To refuse every call from a handler. A checkpoint on SIGTERM is ordinary use.
