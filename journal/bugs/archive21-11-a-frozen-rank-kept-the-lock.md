# A rank that froze while it took files back blocked its replacement

`archive21/11`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. 0.6.0 has it too.

**How it showed.** The replacement waited in flock, and puts waited for it.

**Cause.** The lock belonged to a history, not to a life.

**Fix.** Ranks take turns by locks inside their passes, so a turn ends when the pass is revoked. The files of a removed input are
taken back before a rank has joined, when nobody can be said to replace it. It does so as a visitor, with a pass that is revoked if it keeps
another waiting for 10 s. Safety rests on the pass, not on that time: a visitor that was only slow looks again, and the patience doubles.

**Cost.** None in a usual job.

**Tests.** `test_one_that_freezes_as_it_takes_files_back_holds_up_no_successor`, and the two after it, in
tests/apps/test_archive_fences_replaced_ranks.py.
