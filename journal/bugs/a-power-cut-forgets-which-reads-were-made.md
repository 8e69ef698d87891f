# A power cut forgets which reads were made (open)

`K11`

**Found by** a review (by a model) of the manual's limits against the brief.

**How it shows.** With copies in memory, reads that were made before a power cut come again without `frame.repeated`. And
a first get may skip reads that were never made, with no error.

**Cause.** Cursors reach a disk only with a checkpoint. After the cut, a rank may therefore begin anywhere.

**The fix, which was not tried.** Write each receipt to the digest log, and begin a get only when the last one's receipt
would survive. That touches the usual get and its native path, and costs a sync when steps are very short.

**Test.** `tests/known_issues/test_reads_after_a_power_cut.py`.
