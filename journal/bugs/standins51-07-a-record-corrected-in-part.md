# A missed record that was corrected in part was skipped (partly open)

**Since 0.8.0**, what was left open here is ended: see [A stand-in checks its whole job first](../checking-a-stand-ins-whole-job.md). The rest of this file describes 0.7.0.

`standins51/07`

**Found by** an independent tester (a model) of the changes to the stand-in, as a lead.

**How it showed.** A stand-in's rank with no unmasked cell stopped at two values that the mask's sample had missed. One of them was
removed from the file. A job with `--redecompose` then went on without the other, and exited with 0.

**Cause.** The put counts as made, and its note names one cell. Only that cell was looked at before the note was settled.

**Fix.** The rank that has that cell looks at all its masked cells.

**Left open.** Values in the cells of another rank of the new decomposition. If every rank looked, the first might settle the note
before another had read it, so this needs a note for each rank, or their agreement. Neither was built. A rewind avoids it.

**Cost.** None.

**Test.** `test_a_record_that_is_corrected_in_part_is_not_skipped`, in tests/bindings/test_missed_records.py, was seen to fail without
the fix. The expected failure is in tests/known_issues/test_missed_cells.py.
