# A rewind leaves a tight cycle one put short of room (open)

`record5/03`, a regression from 0.6.0. 3fd3cbdb has it too.

**Found by** an independent tester (a model) of the record of clients' requests, by seed 70044 of its load.

**How it shows.** A run whose `max_behind` is just enough finishes with no fault. After a rewind, by hand or for a crash, every job raises `Deadlock` at the cut.
No value is wrong. To raise that input's `max_behind` by one frees the run.

**Cause, by reading.** For a reader with `between`, a rewind makes the served read at the cut unread again, though the reader had fetched it one get before
(`broker/state/cursor.py`, `Coupling.first_after`). Until its first get, its producer has one put less of room.

**Not tried.** It was found after the last change of the source.

**Test.** `tests/known_issues/test_room_after_a_rewind.py`. It passes without the rewind.
