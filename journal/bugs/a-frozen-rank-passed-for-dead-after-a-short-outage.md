# A frozen rank passed for dead after a short outage

`core6/10`

**Found by** an independent tester (a model) of the core.

**How it showed.** A guest on a machine with no broker computed for 40 s with Python's lock held. Its network was away for
5 s. It was dropped, and lost its steps.

**Cause.** Its two TCP connections were its only sign of life. The kernel ends them after 4 s of silence, and only the
rank's Python thread can dial again.

**Fix.** Such a rank opens a third connection, to its far holder, which carries nothing and outlasts a silence of `lost`.
Once the other two have ended, the rank counts as alive while its kernel answers that connection's probes, as `TCP_INFO`
shows.

**Cost.** One more connection for each rank that has no broker on its machine.

**Test.** `tests/simulator/test_lifelines.py`. The tester's script, on real sockets in network namespaces, passes too.

**What failed.** Making the two working connections patient was rejected. After an outage, TCP's back-off would hold a
waiting call for up to as long again, where a new connection goes on at once.
