# A given-up broker that woke made its machine end healthy ranks

`disks3/02`

**Found by** an independent tester (a model) of the fixes to disks and launchers.

**How it showed.** A `--share` machine's broker froze, and was given up while its ranks went on. When it woke, the machine ended
them, and the whole run failed.

**Cause.** [The fix of `known/30`](known-30-a-namesake-displaces-a-paused-broker.md) made every ousted broker exit with an error.
A supervisor takes that for a broker which can never run.

**Fix.** The coordinator tells it whether another machine has its share, or has been told to take it. If none has, it logs why it
leaves, and exits as a drained one does. That covers a namesake with another share, or none, too.

**Cost.** One optional field in `Shutdown`.

**Test.** `tests/launch/test_ousted_broker_with_a_share.py`.
