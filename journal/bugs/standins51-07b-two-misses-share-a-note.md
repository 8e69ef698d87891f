# A stand-in's miss in one output hid a miss in another

`standins51/07b`

**Found by** an independent tester (a model) of the changes to the stand-in, as a lead. A developer (a model) showed it.

**How it showed.** Two ranks stopped at one time, in different outputs, at values that the mask's sample had missed. The first had no
unmasked cell, so its put counted as made. Only the second's value was removed from the file. A job with `--redecompose` then went on
without the first's, and exited with 0. With the ranks stopping in the other order, it stopped as it should.

**Cause.** A note was named by its time alone, so the second rank's replaced the first's.

**Fix.** The name has the output too. Notes with the old names are still read. Two ranks that miss values in one output still share a
note: see [what is left open](standins51-07-a-record-corrected-in-part.md).

**Cost.** None.

**Test.** `test_a_miss_in_one_output_does_not_hide_one_in_another`, in tests/bindings/test_missed_records.py, was seen to fail without
the fix.
