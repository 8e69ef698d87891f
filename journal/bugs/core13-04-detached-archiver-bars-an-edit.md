# A detached archiver barred the removal of a field

`core13/04`

**Found by** an independent tester (a model) of the core.

**How it showed.** The edit was refused in every job, for steps that the archiver "has yet to write", though nobody kept them.

**Cause.** An edit had no place for a detached input, and took it to be at its first read.

**Fix.** It counts as past every saved step.

**Cost.** None.

**Test.** `tests/runs/test_edit_after_a_detach.py`.
