# `--redecompose` skipped a missed put that the files no longer covered

`standins42/01`

**Found by** a developer (a model), by reading the fix of [standins41/04](standins41-04-other-ranks-skipped-missed-values.md). Another then ran it.

**How it showed.** One of a stand-in's two ranks stopped at values of day 2 that the mask's sample had missed. The next job had one rank,
`--redecompose`, and a file that began on day 3. It exited with 0 and gave no warning, though the model never had those values and
nobody had said `--keep-mask`. With the first file, that job stops again.

**Cause.** The rank that stopped had no unmasked cell, so the put was whole without it. `ForcingData.refuse_skipping` looked in the files
to see whether the value was still there, and took files that did not cover its time for corrected ones.

**Fix.** Only files that cover that time can show that the record is corrected. With others the job stops, and names the remedies.
Once a job has seen the corrected record, it settles the note. Without that, the next job of a chain would have been refused for
lacking last year's file.

**Cost.** After such a stop and `--redecompose`, one job needs the corrected record's file, a rewind or `--keep-mask`.

**Test.** `test_nor_do_they_if_their_files_no_longer_cover_it`, in tests/bindings/test_missed_records.py, with each remedy.
It was seen to fail without the fix.
