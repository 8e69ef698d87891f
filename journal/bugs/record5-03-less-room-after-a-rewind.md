# A rewind left a tight cycle one put short of room

`record5/03`, a regression from 0.6.0. 3fd3cbdb has it too.

**Found by** an independent tester (a model) of the record of clients' requests, by seed 70044 of its load.

**How it showed.** A run whose `max_behind` was just enough finished with no fault. After a rewind, by hand or for a crash, every job raised `Deadlock` at the cut.
No value was wrong.

**Cause.** A reader with `between` holds one or two puts at a cut. A rewind makes those reads unread, since the next life must fetch them again, and credit
followed that cursor. So until the reader's first get, its producer had up to two puts less of room than before. All three rules had it, with checkpoints or without.

**Fix.** Credit also counts the reads that the gets before the reader's position took. A rewind sets that position to the cut, and a checkpoint now tells it
to the holders first. What is kept and released is unchanged. `protocol/between.m` has the rule, and its variants `credit_by_reads` and `cut_before_position` break it.

**Not chosen.** To go by the checkpoint alone would leave out readers that take none.

**Cost.** Such a reader's position is sent at a checkpoint, where it used to go with the next get. Other inputs pay nothing.

**Test.** `tests/runs/test_room_after_a_rewind.py`, which also checks that the next put still waits. I saw the tight run and five of its eight other cases fail without
the fix.
