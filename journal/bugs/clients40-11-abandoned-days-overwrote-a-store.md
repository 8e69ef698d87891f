# A trial's abandoned days were written over a store's valid ones

`clients40/11`

**Found by** an independent tester (a model) of the clients and connectors. It came from the fix of archive/09.

**How it showed.** After a backup, a trial, a rewind, another trial and a restore, a guest archived a job of the same length. At that job's end
its days in the Zarr store were replaced by the first trial's, and were nowhere.

**Cause.** The note of what a rewind took was trusted while the writers' entries had the same names, and they had come round to those again.
Putting records back did not look at what the store had by then.

**Fix.** Three rules, of which the first would do:

- A writer deletes the note before it goes on, so it can never come back into force.
- A store is rejoined only if it ends just where it was cut. No record that it counts is ever replaced.
- A visitor takes files back only for a rewind that the run has and they have not heeded. That they know of one which it lacks proves nothing, since
  its own knowledge may be old (clients40/10).

**Cost.** One unlink for each read. By the third rule, a folder in which nobody goes on keeps a trial's days after a restore, as it does when the
trial had no rewind.

**Tests.** `test_no_trials_days_return_once_a_guest_has_gone_on` and the two after it, in tests/apps/test_archive_that_nobody_goes_on_with.py. Each
was seen to fail without the fix.
