# Polls ended a healthy run with `Deadlock`

`guards21/01`. Still open for timeouts of 10 s or more.

**Found by** an independent tester (a model) of the fixes to guards and waits.

**How it showed.** A rank polled two inputs with `timeout=1`. One was about to come, and would have let it answer the other's producer. It got
`Deadlock`. So did a thread that polled while another computed the put.

**Cause.** The fix of `calls/06` counted the second such get as blocked, whatever else the rank did. 0.6.0 did so only for longer timeouts.

**Fix.** A get with a timeout of under 10 s says what else its rank could do. The first for a read, and any beside another Python thread, may
be followed by anything, so its cycle must last for `stalled`. A retry names the other inputs that timed out lately, and is stuck only if
they all are. The rank says this, since a broker forgets a poll once it has sent the answer, which the rank may not have read yet.

**Cost.** A loop in a true cycle meets `Deadlock` one timeout later, and a single get of under 10 s raises `Timeout`. Beside any other thread, even
an idle one, the loop ends only after `stalled`.

**What is open.** A first get with a long timeout looks the same whether it is a guard or a poll. To wait it out would break "`Deadlock` within
seconds" for `timeout=600`, so that was not tried: `tests/known_issues/test_long_polls_in_a_cycle.py`.

**Tried, and undone.** In a cycle a long get's `Timeout` is certain, so the gets with the cycle's shortest timeout raised at once an error that
was both `Deadlock` and `Timeout` ([the patch](../paths/a-deadlock-that-is-a-timeout.patch)). Polls then went on. An independent tester (a model) of that
change found that it broke true deadlocks, which are the commoner case:

- `reads41/01`: with `timeout=600` on every rank, only one met `Deadlock`, and the rest waited ten minutes. The wait for masks had made the timeouts differ.
- `reads41/02`: a loop of one quick and one long get never ended, even after `stalled`.
- `reads41/03`: the shortest timeout failed, where another would have run out first.

It also turned Fortran's status for such a deadlock into that of a timeout. The old bug is loud, and has a remedy.

**Test.** `tests/simulator/test_polls_with_a_way_out.py`, and the first in `tests/runs/test_polls_and_puts_go_on.py`.
