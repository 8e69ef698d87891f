# A call went on after a signal's handler had closed its link

`clients9/10`, `clients9/11`, `core10/03`, `last11/01`, `last11/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A handler closed the link and returned. The get that it had interrupted gave its frame, and the next life
read that step again. More often the call raised a bare `ValueError`. Our test then found worse: a put with `wait=False` could
return, and never be saved. A handler that only read `restart_time` could fail a put with `AssertionError`. 0.4.0 had them too.

**Cause.** `close` took the enclosing call for one that never ends. `restart_time` served the sockets under it.

**Fix.** Such a close leaves a mark, which a put and a get look at after their last call. They then raise `UsageError`, as does
any call that stumbles over the closed link. Inside another call, `restart_time` does not serve the sockets.

The tester's lead of a put by a handler proved to lose an acknowledged put, with `DataLost`: the two commits took one place in
the ring. A put inside a put is now refused, as is a get inside a get, and either or a checkpoint inside a commit.

**Cost.** Two tests of a flag in each call. A handler that made a last put, and mostly got away with it, must now set a flag.

**Test.** `tests/runs/test_handlers_that_return.py` runs the handler at every point of a call in turn.

**What failed.** The first fix refused a put or get inside any call. Another independent tester (a model) showed two programs
that had worked (`core10/03`): a lazy array that gets while it is put, and a last put by a handler while the model waits in a get.

A third found that the look at the stack needed a caller in Python, so `atexit.register(link.close)` raised `ValueError`, and so did a
checkpoint there (`last11/01`). And a refusal that left its handler was taken for the outer call's own error, so a get that never returned
counted as read (`last11/02`). It is now marked as an interrupt. Their tests are the last two in the same file.
