# All ranks cut the monthly store at once

`archive21/lead-all-ranks-cut-the-monthly-store`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. It was a lead, and came from
the fix that makes a month again if one rank's cells differ.

**How it showed.** After a restored backup, `rewound/` had up to seven copies of the store. No crash was seen in 12
tries.

**Cause.** Each rank took the months back with no lock.

**Fix.** They take turns.

**Cost.** None in a usual job.

**Test.** `test_ranks_take_their_turns_one_at_a_time` in tests/apps/test_archive_fences_replaced_ranks.py checks the
turns alone.
