# One disk's damaged stamp refuses every later job

`record6/damaged-stamp`

**Found by** an independent tester (a model) of the record of clients' requests, as a lead.

**How it showed.** Each start gave 1, and named the damaged `stamp.json`, though a broker may return with a damaged disk. Once that data folder is moved away, as the error
says, the run goes on and has lost nothing.

**Cause.** The stamp says whose disk it is. A damaged one may be another run's, so [the refusal was kept](storage-10-one-broker-ended-the-run.md) when running jobs learned to go on without
such a broker.

**It is open,** and no fix was built. Stamping the disk anew could serve another run's steps. A start could leave the disk alone and go on without its broker,
but the stamps also tell a start whether the folder is a copy, so each of those rules would have to do without one.

**Test.** tests/known_issues/test_damaged_stamps.py.

**Later.** The stamp now has [a digest and a copy](../restored-disks.md#a-damaged-stamp), and either file mends the other.
