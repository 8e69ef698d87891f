# A rank gave up in the middle of its answer

`size/08`

**Found by** an independent tester (a model) of full-size and long runs.

**How it showed.** On a machine with no broker, a get raised `PeerLost` while its read was arriving.

**Cause.** Only outgoing bytes counted as progress.

**Fix.** While a long message is coming, the rank asks the kernel when data last came. Commands that fetch a piece or a schedule do so too.

**Cost.** None on the usual path.

**Test.** `tests/runs/test_answers_in_transit.py`. It checks the kernel's answer and the wait apart, with no slow link. The commands' case
has no test.
