# Open: a branch from before a missed record stops at it again

`standins41/09`

**Found by** an independent tester (a model) of stand-ins.

**How it showed.** A stand-in stopped at values that its mask's sample had missed. A branch from before that put stopped there too.
Nothing is lost or wrong, and the message gives the remedy, a rewind.

**Likely cause.** The note of the miss stays in the first run's folder. No fix has been attempted.

**Test.** tests/known_issues/test_marks_and_misses.py, an expected failure.
