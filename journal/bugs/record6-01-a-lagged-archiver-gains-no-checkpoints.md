# An archiver with a plain and a lagged input cannot gain checkpoints at a job's end (open)

`record6/01`. 0.6.0 has it too.

**Found by** an independent tester (a model) of the record of clients' requests, by seed 613023 of its load.

**How it shows.** The edit is refused as not level, though `--for` ended the job at a cut, and the rewind that it advises does not help. Nothing is lost,
and the run goes on with its old run file.

**Cause.** A component that gains checkpoints is given one time at which all its inputs go on (`Level._goes_on`). An archiver has read a lagged input past
the job's end, as far as its puts go.

**Not tried.** That check keeps a reader from being sent back to reads that were released. A fix needs a first repeated read for each input, in the edit and in later rewinds.

**Test.** tests/known_issues/test_lagged_archiver_gains_checkpoints.py.
