# A spare that came second exited with 1

`disks7/05`

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A broker crashed, and was started again just as a spare was called. The spare's broker was refused, and its command
timed out. Sometimes two spares took the same share.

**Cause.** Nothing led a spare back to standing by. And a life that had enlisted, but whose record was not yet committed, counted as a vacancy.

**Fix.** If its broker has ended and another is up under that name, the spare stands by again. A life that is being let in is no vacancy.

**Cost.** None.

**Tests.** `test_a_spare_that_comes_second_to_a_restarted_broker_stands_by_again`, in `tests/launch/test_hearing_of_the_end.py`, and the last in
`tests/cluster/test_arrivals.py`.
