# A short pause during the stop ended a chain

`record2/07`

**Found by** an independent tester (a model) who checked a record of requests.

**How it showed.** A broker was paused for 8 s between its flush and its halt. All exited with 1, for "one copy".

**Cause.** The verdict was fixed before the wait for that machine.

**Fix.** A failure is not final while the stop still waits for a machine.

**Cost.** None known.

**Test.** `test_a_holder_that_is_paused_as_the_job_ends_may_still_show_its_copy`, in
tests/cluster/test_seats_and_stops.py.
