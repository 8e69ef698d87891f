# Each interrupt of a held put left a segment in the broker

`paths/03`

**Found by** an independent tester (a model).

**How it showed.** The broker's shared memory grew by one piece for each interrupt.

**Cause.** Near keeps a rank's earlier segments until a log entry of a later attachment shows that no put in them is
still to come. A producer whose puts commit directly makes no entry.

**Fix.** A producer that attaches again in one epoch sends `GetUnsaved`, which is logged and changes nothing.

**Cost.** One log entry for each output at such an attachment.

**Test.** `tests/runs/test_backlogs_in_memory.py`.
