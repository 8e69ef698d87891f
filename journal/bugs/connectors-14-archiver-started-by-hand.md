# An edit did not know an archiver that had no `command`

`connectors/14`, `experiments/18`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** After an edit of `units`, one file had kelvins and degrees Celsius. Removing a field that was yet to be written
was not refused.

**Cause.** The archiver was known only by the words of its command.

**Fix.** It declares its role when it joins, and the component's record keeps that until rank 0 joins again. An archiver with no
such command that has never joined under this release is still unknown.

**Cost.** One request at each start of an archiver rank, and one optional field.

**Test.** `test_saved_steps_keep_their_units_and_their_fields` in tests/apps/test_archiver_started_by_hand.py.
