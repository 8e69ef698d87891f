# A spare replaced a machine before it had dug its tunnel

`links41/04`

**Found by** an independent tester (a model) of [the tunnel to the coordinator](record4-03-no-way-round-a-link-to-the-coordinator.md).

**How it showed.** One link to the coordinator was down. After 5 s a spare took the healthy machine's share, so the run was rewound and the spare used up.

**Cause.** A spare need not wait once a partner's kernel has given up on a machine. Here that partner was the coordinator's own broker, which
only saw the same broken link, at the same time as the other end began to dig.

**Fix.** The word of the coordinator's own machine counts 3 s later, if there are other seeds to carry a tunnel. Any other machine's counts at once.

**Cost.** A dead machine whose only partner is the coordinator's gets its spare up to 3 s later. No spare waits for more than a tenth of `timeouts.lost`,
as before. So with that set well below its default, the spare may still come first.

**Test.** `test_a_machine_that_only_the_coordinator_misses_has_time_to_dig_its_tunnel`, in tests/simulator/test_spares.py, seen to fail without the fix.
The tester's script held in four runs of four.

**Since.** The kernel's word was dropped altogether, since it also fires for a link that is down for 8 s ([one policy](../one-policy.md#the-rules-that-need-all-shares)).
A silent machine is now waited for at least 6 s, or 0.6 of `timeouts.lost` if that is less. The story with `timeouts.lost` at 30 s holds for 16 seeds, and is part of that test.
