# Polls ended a healthy run with `Deadlock`

`guards21/01`

**Found by** an independent tester (a model) of the fixes to guards and waits.

**How it showed.** A rank polled two inputs with `timeout=1`. One was about to come, and would have let it answer the other's producer. It got
`Deadlock`. So did a thread that polled while another computed the put.

**Cause.** The fix of `calls/06` counted the second such get as blocked, whatever else the rank did. 0.6.0 did so only for longer timeouts.

**Fix.** A get with a timeout of under 10 s says what else its rank could do. The first for a read, and any beside another Python thread, may
be followed by anything, so its cycle must last for `stalled`. A retry names the other inputs that timed out lately, and is stuck only if
they all are. The rank says this, since a broker forgets a poll once it has sent the answer, which the rank may not have read yet.

**Cost.** A loop in a true cycle meets `Deadlock` one timeout later, and a single get of under 10 s raises `Timeout`. Beside any other thread, even
an idle one, the loop ends only after `stalled`.

**Timeouts of 10 s or more.** A first get with a long timeout looks the same whether it is a guard or a poll, and to wait it out would break
"`Deadlock` within seconds" for `timeout=600`. But in a cycle its `Timeout` is certain. So it raises at once an error that is both (`TimedDeadlock`): a guard
meets `Deadlock`, and a poll goes on. Only the gets with the cycle's shortest timeout fail. A retry follows the rule above.

| Other ways, not built | Why not |
| --- | --- |
| Count a rank as a poller once it has outlived a `Timeout` | The cycle usually forms in the first step |
| Wait the timeout out if the rank has another input | A guest with a guard and two inputs is promised `Deadlock` (`record/05`) |

**Their cost.** The other ranks of such a cycle meet `Deadlock` only when that rank exits or tries again. A loop over several inputs that are all stuck meets it
after up to three timeouts, where it took seconds. Fortran and C have one status, which is now that of a timeout, with the deadlock's text.

**Test.** `tests/simulator/test_polls_with_a_way_out.py`, and the first in `tests/runs/test_polls_and_puts_go_on.py`. Those in which a rank goes on after a timeout of 10 s or more were seen to fail without their fix.
