# Links that tests had left open hung `mpirun`

**Found by** a whole run of CI, in which two tests of OASIS models waited 120 s for `mpirun -n 1`.

**How it showed.** As a timeout, with no output. Alone, under load, the same jobs ran 1,086 times without a hang.

**Cause.** The harness ended only the links of `Run.join`. Tests that called `gridlink.join` left theirs open, up to 17 in one
worker, and their threads went on calling the dead brokers' ports. The kernel may give such a port to a later `mpirun`, which
listens on all addresses. Open MPI 4.1 reads a caller's whole header in its main thread, and our knock of 62 bytes was shorter. So each
waits for the other, and `mpirun` never reaps its ranks. An `mpirun` that was told to take such a port hung, and
ended at once if no link was left. That this is what CI met is an inference: its log shows nothing of the hung processes.

**Fix.** After every test, each link that it left open is aborted. A timeout now prints the process's output, its descendants,
where their threads sleep, and which process is at the other end of each connection.

Tests also set `HWLOC_COMPONENTS=-gl`. Without it each `mpirun` calls ports 6000 to 6009, and waits for ever for a listener that is
no X server (hwloc's issue 621). No test was seen to listen there.

A living run calls a dead broker's port too, so [the knock is now longer](a-knock-holds-up-mpirun.md).

**What failed.** Giving `mpirun` ports of its own. With a range it opens every one, and aborts beyond 1,024. With one port, a second
`mpirun` still listens on a drawn one, by IPv6 and IPv4. Without IPv4 it crashes. Wrong guesses: a race in `MPI_Abort`, and the
session folder, which each test has to itself.

**Cost.** None for the product.

**Test.** `tests/test_harness.py`. Both tests were seen to fail without the fix.
