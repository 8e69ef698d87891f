# A link that was down between two voters failed a finished run

`record2/06`

**Found by** an independent tester (a model) who checked a record of requests.

**How it showed.** Every rank finished. 60 s later every machine exited with 1.

**Cause.** A voter that ran but could not vote failed the stop, though one that was absent did not.

**Fix.** At a job's own end it counts as absent, after the same wait. The records are on two disks. `gridlink down`
still reports it.

**Cost.** None known.

**Test.** `test_a_finished_job_waits_for_a_late_voter_and_does_not_fail_for_it`, in
tests/cluster/test_seats_and_stops.py.
