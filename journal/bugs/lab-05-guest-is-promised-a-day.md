# A guest was told that a later job completes its last day

`lab/05`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** No job ever did.

**Cause.** It got a component's words, but `down` drops guests.

**Fix.** It is told that no later job can write that day, and what would.

**Cost.** None.

**Test.** `test_a_guest_is_not_promised_a_later_job` in tests/apps/test_archive_keeps_its_meaning.py.
