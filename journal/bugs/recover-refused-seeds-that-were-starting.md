# `recover` refused seeds that were still starting

**Found by** a developer, when `test_recover_asks_before_it_goes_back_to_a_voter_that_was_cut_off` failed once on a loaded machine.

**How it showed.** Just after all machines were started, `gridlink recover` said "Nothing was changed: the seed ... does not answer.
Start it". A second try would have worked.

**Cause.** A seed's etcd member starts some moments after its broker. `recover` gave voters time to start only if it had moved a seat.

**Fix.** It now gives a silent seed the same 20 s. Other refusals still come at once.

**Cost.** A seed that is truly down is named after 20 s.

**Test.** `test_recover_waits_for_a_seed_whose_member_is_still_starting`, which was seen to fail without the fix.
