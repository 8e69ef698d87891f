# Open: `--redecompose` skips a missed put that the files no longer cover

`standins42/01`

**Found by** a developer (a model), by reading the fix of [standins41/04](standins41-04-other-ranks-skipped-missed-values.md). Another then ran it.

**How it showed.** One of a stand-in's two ranks stopped at values of day 2 that the mask's sample had missed. The next job had one rank,
`--redecompose`, and a file that began on day 3. It exited with 0 and gave no warning, though the model never had those values and
nobody had said `--keep-mask`. With the first file, that job stops again.

**Cause.** The rank that stopped had no unmasked cell, so the put was whole without it. `ForcingData.refuse_skipping` looks in the files
to see whether the value is still there, and takes files that do not cover its time for corrected ones. No fix has been attempted.

**Test.** The last in tests/known_issues/test_marks_and_misses.py, an expected failure. It holds the rank's stop back until the model has ended.
