# A power cut forgets which reads were made (half open)

`K11`

**Found by** a review (by a model) of the manual's limits against the brief.

**How it shows.** With copies in memory, reads that were made before a power cut came again without `frame.repeated`. And
a first get may skip reads that were never made, with no error.

**Cause.** Cursors reach a disk only with a checkpoint. After the cut, a rank may therefore begin anywhere.

**Fixed: the marks.** No read was made whose puts were not, and the producers' digests tell which those were. Near gives that
bound with the first delivery, and the rank has both holders keep it. After a rewind the cut is the bound. It costs one
message, and a read that was put but not made is marked too. Nothing is marked under `"keep-first"`, since the archiver
takes a marked read to have its earlier values. The test is `tests/runs/test_marks_after_a_power_cut.py`. The simulator
could not check this, since its power cuts keep no digests.

**Open: the skip. Its fix was not tried.** Write each receipt to the digest log, and begin a get only when the last one's receipt
would survive. That touches the usual get and its native path, and costs a sync when steps are very short.

**Test.** `tests/known_issues/test_reads_after_a_power_cut.py`.
