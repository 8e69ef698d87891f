# A job that had lost two voters blamed a missing spare

`jobs21/09`

**Found by** a developer (a model), as a fault test failed once under load. It came from the check for lost machines
whose ranks have yet to join after a rewind.

**How it showed.** The coordinator's machine said that no spare had taken a machine's place, though one stood by. The
status, 75, was right.

**Cause.** That check did not ask whether the coordinator could still write, and could come before the one that does.

**Fix.** It applies only with a quorum. The same test then showed a second race: the last seed could leave before a spare
had counted its own 20 s, and the spare named no cause. It now says that they had had no coordinator.

**Cost.** None.

**Test.** `test_a_job_that_loses_two_voters_says_so_and_the_next_goes_on`, in `tests/launch/test_lost_shares.py`.
There, `test_no_spare_is_blamed_for_what_a_coordinator_without_a_quorum_cannot_do` shows the first without a race.
