# A branch from before a missed record stopped at it again

`standins41/09`

**Found by** an independent tester (a model) of stand-ins.

**How it showed.** A stand-in stopped at values that its mask's sample had missed. A branch from before that put stopped there too.
The fix showed a worse case: a branch from after such a put, given `--redecompose`, went on without the values and exited with 0.

**Cause.** The notes of misses stayed in the first run's folder.

**Fix.** A branch is given them. Its records have the parent's rewinds and then its own cut, so a note counts as rewound there just
if the cut is before the put.

**Cost.** As after a rewind, the branch's jobs read every record for the mask.

**Test.** The last two in tests/bindings/test_missed_records.py. Each was seen to fail without the fix.
