# A frozen archiver's lock held up its successor

`tools20/04`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A spare took over, and the run waited for good.

**Cause.** Taking files back needed a lock that every writer held shared.

**Fix.** Each life reaches the folder through a pass that its successor removes: see ../fencing-files.md. Writers hold no lock now. Those who take
files back have one for each history.

**Cost.** A rank that freezes while it takes files back still holds up others of that same history.

**Test.** `test_one_that_stays_frozen_holds_up_no_rewind` in tests/apps/test_archive_fences_replaced_ranks.py.
