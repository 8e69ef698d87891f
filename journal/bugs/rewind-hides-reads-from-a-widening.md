# A rewind let a mask widen under reads that were in the way

**Found by** a developer (a model), from a lead of the last testers.

**How it showed.** After a carryover and then a rewind, a stand-in widened its mask though only one rank had made a filled read before the cut. It
also did so though a reader with no sources was behind the cut, and its puts had been released.

**Cause.** `carried_steps` said nothing at all after a rewind, and that passed for "all ranks are at the first read, and everything is kept".
The fix of `edits8/03` had covered only lagged and reduced reads.

**Fix.** It gives the carryover's places and the cut. The stand-in takes each back to the cut by the brokers' own rule, `first_after`.

**Cost.** None.

**Tests.** `test_no_mask_widens_until_all_ranks_are_at_one_read` and `test_a_rewind_does_not_hide_that_a_reader_without_sources_is_behind`.
