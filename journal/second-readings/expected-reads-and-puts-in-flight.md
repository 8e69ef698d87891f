# Second reading: expected reads, puts in flight and the default reader

It covers [a get with no round trip](../reads-that-far-expects.md), [native puts that do not wait](../puts-in-flight.md) and
[the default reader](../the-default-reader.md), which were built side by side. No loss, wrong value, hang or crash was found.

## The three together

| Trial | Size | Result |
| --- | --- | --- |
| Fresh seeds: harsh, unclean and traced, each in a job and outside; varied; resuming in a job | 889 | All held |
| Harsh, unclean and traced seeds, with a get between a put and its receipt, and pieces of any size kept back | 441 | All held |
| Two real models and a default reader, with kept pieces, `out=`, receipts awaited by another thread or never, and interrupts. Ranks and brokers were killed, paused and replaced | 86 faults in 7,400 steps, in a job and outside. 16 of the faults were under AddressSanitizer and UBSan, half of those with TLS | Every value was right, no read was skipped, and every repeat was marked |
| Chaos with `--gauge --hasty`, on loopback, and in namespaces with stuck disks and power cuts | 51 faults | Every promise held |
| `tests/exchange/test_native*.py` under both sanitizers | 65 tests | All passed |
| Random chains of views and borrowers of a masked `out` | 900 gets | No borrower followed a later mask |

- The simulator cannot run under AddressSanitizer as it is built here. greenlet copies C stacks with their red zones, and is stopped for that.
- A replaced life's `put(wait=False)` may return, and its receipt then raises. A put that does not wait reaches its reader only once its model lets go of the interpreter's lock. 0.7.0 does both too.
- Two starts of Open MPI 4.1's `mpirun` gave two values of `PMIX_NAMESPACE`, each shared by its ranks. No model was restarted that way.

## Changed tests

| Test | Verdict |
| --- | --- |
| A piece that is damaged in both copies | As strict. The slot was a sound third copy, so the old story did not do what it said |
| A mild straggler, with its checkpoint at 72 in place of 100 | The old test was wrong. In its story the ranks move after wasting 49 s, which is more than a restart would repeat, so the rule is kept. The new one fails without the rule's replay term |
| The audit and the process test that pass over a late disk | They follow the new rule. The process test alone would pass if every disk were late at once. `test_such_a_get_returns_only_once_the_far_disk_has_answered` fails with a patience of 0 |
| A commit is stopped at put 6 of 9, in place of 3 of 6 | As strict. The old put was no longer native. Its story still holds at every point, under all five faults |
| The pins' tests read on to step 22; late cursors also hold near's receipts | Stricter. Each keeps its fault and its breach, and no longer needs one seed's timing |
| `packets_go_before_the_commit` turns the plans off | It says nothing of C. So the same fault was built into `launch`, and 7 of the 27 cases in `test_step.py` failed |
| `native_gets_prevent_nothing`, in a test of its own | Stricter: its story also runs with the rule |
| A missing sync is sought among unclean seeds | It now also shows that the seed holds with the rule. But the first 200 plain seeds no longer find this fault |
| Python's flush sends what C has queued, in the simulator | Right, but it hid a native doorbell from `commit_trusts_a_dead_holder`, whose test then failed. The mutation now sees it |
| The simulator's listener and `watch`; near's news is hidden from the progress thread too; `vouch()` in its model; an interrupted put made by Python; the spoiled put passes `wait` on | As strict. They follow the product |
| The heap may be searched once for a new view of a mask | Looser in cost, which the fix needs. It checks more values |
| A hidden launcher that first crashes by itself; the run's past during a stop | New tests, and no old one is weakened. The refusal is sought only in that start's own output |
| The tests' Slurm uses tree fences | No limit, load or assertion changed. 3 crashes in 598 against 0 in 592 would come by chance one time in eight, so the remedy is not proven |
| The courier's steps | They follow standing orders and batched commits. The frame that finds no room has three cases in place of one |
| `wait_for_packets_alone`, the TLS line, and the tests of chaos and of supervision | New names, a dropped argument, and added cases and assertions |
| The launcher reports by no broker that may be lost | It was weaker for a while, and again checks the address that the call is given |
