# A rewind did not widen a stand-in's mask after an earlier miss

`standins41/03`

**Found by** an independent tester (a model) of stand-ins.

**How it showed.** The mask's sample missed day 2, and the user went on with `--keep-mask`. It then missed day 12, and the user rewound
to day 8, as told. The next job stopped at day 12 with the same advice.

**Cause.** Only a rewind to before the first miss counted, so that no widening would hide that one.

**Fix.** A rewind to before any miss counts. An earlier one that is still open stops the job by itself (`standins41/04`).

**Cost.** None.

**Test.** The second in tests/bindings/test_missed_records.py. It was seen to fail without the fix.
