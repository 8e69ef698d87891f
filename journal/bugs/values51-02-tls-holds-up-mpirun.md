# Under TLS, calls for a dead broker hold up an `mpirun` that has drawn its port (open)

`values51/02`

**Found by** an independent tester (a model) of [the fix for plain connections](a-knock-holds-up-mpirun.md). 0.6.0 has it too.

**How it shows.** With `network.tls = true`, an `mpirun` of Open MPI 4.1 that listens on a dead broker's port refuses some hundred calls, and then does not end until the callers do.
It must start on that machine after the death, and be given the very port: one chance in some thousands.

**Cause.** TLS sends no knock. `mpirun` takes the start of the ClientHello for its own header, and one of the random bytes for the kind of message. Now and then that is a true kind.
It then waits in its main thread for the rest of the message, and the caller waits for an answer.

**Not fixed, and no fix was built.** Fixed bytes in the ClientHello would take from its randomness. Fixed bytes before it would make the port speak something other than TLS.
A limit on the handshake's time would free `mpirun`, but would change how every caller treats a paused broker.

**etcd's calls** to a dead voter are TLS too, but its proxy gives up a handshake after 2 s. By reading, such a call holds `mpirun` for no longer than that. It was not tried.

**Test.** The expected failure in tests/known_issues/test_tls_and_mpirun.py.
