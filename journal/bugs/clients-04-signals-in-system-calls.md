# Signals broke a put, or killed the model

`clients/04`, `known/34`, `specs/13`

**Found by** the independent testers (models) of the clients, the known faults and the system calls.

**How it showed.** Under a timer a put hung and raised `NotSaved`. A script that restored SIGPIPE died with its far
broker. A Fortran model died of SIGXFSZ under `ulimit -f`.

**Cause.** `sendfile` gives EINTR, which was taken for a dead peer, and has no flag against SIGPIPE. `ftruncate` signals
before it fails.

**Fix.** EINTR is retried. SIGPIPE is blocked around `sendfile`, so nothing needs to ask how the process treats it.
Shared memory compares its size with the limit first.

**Cost.** Two or three more system calls for each `sendfile`.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`, the tests of a timer, SIGPIPE and SIGXFSZ.
