# A rewind did not count for a missed put that was ahead

`clients50/05`

**Found by** an independent tester (a model) of the clients. The second case was found while fixing the first.

**How it showed.** The sample of a stand-in's mask missed a value in an output that is put ahead, for an input with `between`.

1. If that was the run's first put, every job after the advised rewind to 0 stopped with the same advice.
2. If the rank that stopped had no unmasked cell, the others' put was whole without it. After a rewind to a cut less than a period
   before that put, the job widened the mask, went on without the value, and exited with 0.

**Cause.** The note said that any cut before the put would forget it. No cut lies before the first put, and a cut keeps the put that is
ahead of it.

**Fix.** A rewind to the output's beginning counts for its first put. A note stays open until the put is made again, or a rewind has
gone back far enough to forget it for certain. So the second case stops with the advice to go back further.

**Rejected.** Counting only cuts a whole period earlier for the wider mask too. If no rank has made the put, the later cut serves.

**Cost.** After such a short rewind, a stand-in that is killed between the put and the end of its note stops once more, until it is
given `--keep-mask` or rewound.

**Test.** `test_a_rewind_to_the_start_counts_for_a_first_put_that_is_ahead` and `test_a_rewind_that_keeps_a_put_ahead_does_not_skip_it`,
in tests/bindings/test_missed_records.py. The first, and the second with two ranks, were seen to fail without the fix.
