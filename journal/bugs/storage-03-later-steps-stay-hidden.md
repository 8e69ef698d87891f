# A restart during a sync hid all later steps

`storage/03`, `record/20`

**Found by** the independent testers (models) of storage, and of the record of clients' calls.

**How it showed.** The consumer never got a step after the one that had waited for the disks.

**Cause.** One mark stood for the puts that wait for the disks, and moved on only if they finished in order. A new
life's put overtook it.

**Fix.** They are a set. When one clears, the reads that it was hiding are announced.

**Cost.** None.

**Test.** `tests/simulator/test_fresh_evidence.py`, its last test.
