# A call for a dead broker held up an `mpirun` that had drawn its port

**Found by** a developer, while tracing [two hung tests](links-that-tests-left-open-hung-mpirun.md).

**How it showed.** An `mpirun` of Open MPI 4.1 did not end for as long as a run went on calling a dead broker. It must have started on
that broker's machine after the death, and been given the very port: one chance in some thousands.

**Cause.** `mpirun` reads a caller's whole header in its main thread. Our knock of 62 bytes was shorter, and the caller waited for an answer.

**Fix.** The knock begins with 128 fixed bytes, which `mpirun` refuses. They are fixed because a random byte could name a true kind of message.
To hang up would be no help: a rank that does so each second, and calls again, was seen to hold `mpirun` just as well.

TLS sends no knock, and [there the bug is open](values51-02-tls-holds-up-mpirun.md).

**Cost.** 120 bytes for each connection, and such an `mpirun` prints a line for each call. The handshake had already changed since 0.6.0.

**Test.** `test_a_knock_does_not_hold_up_an_mpirun`, which was seen to fail without the fix.
