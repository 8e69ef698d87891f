# An archiver loses days if a model's ranks end their job far apart

`disks9/05`, open

**Found by** a developer (a model), with `python -m tests.chaos.combinations --first 410318 --uneven --archive`. It depends on timing.

**How it showed.** One rank of a model closed, and another put on for more than the archiver's `max_behind` reads. In the next job those reads
were gone, though the model replayed them, and their files were never written.

**Cause.** The archiver closes at the first rank's `EndOfStream`. By the documented rule, a put that would wait for a closed consumer ends its
subscription.

**Why it stays.** No fix was built. That put must be held, refused, kept without bound or dropped, since no read can free it in this job. The first
two stop a run that the manual allows, in which those days would never be whole because no job follows. The third breaks the bound on memory.
Nothing says at that moment whether a job will follow.

**Test.** `tests/known_issues/test_uneven_ends.py`. Its second case shows that a larger `max_behind` avoids it.
