# Under `run.end`, the archiver left out its last day in silence

**Found by** an independent tester (a model), who ran the manual's fragments as one run. 0.5.0 has it too.

**How it showed.** A daily mean with no lag needs the put at `run.end`, which is never made. The warning was missing, or said that the producer
had ended 39 puts early.

**Cause.** It counted from the producer's present step. But with `run.end` the archiver knows that its stream is over a day before the producer.

**Fix.** It counts from `run.end`.

**Cost.** None.

**Test.** tests/apps/test_archive_jobs.py.
