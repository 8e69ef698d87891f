# A C or Fortran rank that had forked passed for alive after its crash

`clients/12`

**Found by** an independent tester (a model) of the clients.

**How it showed.** The partner still waited 25 s after the kill, with `timeouts.lost` at 3 s.

**Cause.** The child kept the rank's sockets. Python closes them in a child only after a fork that it knows of.

**Fix.** `pthread_atfork` handlers tell Python of the model's own forks, so the same code closes the child's links.

**Cost.** A fork waits for the interpreter's lock.

**Test.** `tests/bindings/test_the_models_process.py`, `test_a_child_does_not_keep_a_dead_rank_alive`.
