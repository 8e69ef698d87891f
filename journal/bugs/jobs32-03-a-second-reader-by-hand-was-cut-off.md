# `run` stopped under a reader whose producer was also started by hand

`jobs32/03`, caused by the fix of `jobs31/04`.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** In a run with no end, a writer read a filter that had closed. After 10 s the job ended with 0, and half of the reads were not made.

**Cause.** So that an endless producer could not hold the job, no stream between two such components counted.

**Fix.** Only the streams of a producer that is still running are left out.

**Cost.** None.

**Test.** The last in tests/launch/test_started_by_hand.py.
