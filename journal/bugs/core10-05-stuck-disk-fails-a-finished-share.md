# A disk that stalled as the run finished failed its machine's command

`core10/05`

**Found by** an independent tester (a model) of the fixes to the core.

**How it showed.** Every rank had finished, but that `--share` machine exited with 1: "the seeds are gone". 0.4.0 gave 0.

**Cause.** Its broker had heard of the end and written its note, but could not exit with a thread in a write. The supervisor read the note only
after the broker's exit.

**Fix.** It also reads it once the seeds are gone. If even reads of the disk hang, there is no note yet, and the status is still 1.

**Cost.** None.

**Test.** `test_a_machine_whose_broker_has_heard_of_the_end_but_cannot_exit`, in `tests/launch/test_hearing_of_the_end.py`.
