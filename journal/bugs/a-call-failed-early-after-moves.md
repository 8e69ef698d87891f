# A call failed before `lost` had passed, after its shard had moved

`early-after-moves`

**Found by** the simulator, in 1 of 2,000 fresh seeds.

**How it showed.** A get raised `PeerLost` 13.8 s after a power cut, with `lost` at 15 s.

**Cause.** Its shard had moved four times in the two seconds before. No holder had the call for long enough to say so, and
the rank counted all that time as silence.

**Fix.** Two holders that take the rank in have answered, so the count begins there. Moves may add only half of `lost`,
so that a shard that moves without end still fails the call.

**Cost.** Such an error may come up to half of `lost` later.

**Test.** `test_so_does_a_call_whose_new_holders_have_answered_a_moment_before` in
`tests/simulator/test_unserved_from_the_fault.py`. The seed, 201986, passes on its own source with this fix alone.
