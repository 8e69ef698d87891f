# A job stopped its brokers under a guest archiver

`clients40/02`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A healthy guest archiver was a few reads behind when the models finished. The job's last one to three days were never
archived, and both commands gave 0 with no word. 0.6.0 did the same.

**Cause.** The job waited only for the run file's components, and a stop drops the guests. Only an OASIS job waited for them.

**Fix.** `LastReads` holds `gridlink run`, `--share` and an OASIS job while a live guest has a read whose puts were saved by then. A guest
that makes none for `timeouts.lost` is named and dropped, as a dead one would be. The status's `behind` was no good for this: it counts a
mean whose window the job has only begun.

**Cost.** An idle guest that is left attached holds a finished job for `lost`. Every job asks its coordinator once more.

**Test.** `tests/launch/test_last_reads_of_guests.py`. Its first five cases were seen to fail without the fix.
