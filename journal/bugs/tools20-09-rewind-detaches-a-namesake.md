# A rewind detached a component that had taken a detached one's name

`tools20/09`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An archiver was detached, removed, and added again. After a rewind past those edits, the job exited with 0
and wrote nothing.

**Cause.** The rewind makes all the edits as one, and that matched components by name.

**Fix.** One that is detached in the earlier state, and not in the later, is another component, and begins anew at the cut.
If the earlier one had outputs, the edit is undone, and `rewind` says so. `check` and the log also say that an input added to
a detached component gets no reads.

**Cost.** None.

**Test.** The first of tests/runs/test_names_and_folders_used_again.py.
