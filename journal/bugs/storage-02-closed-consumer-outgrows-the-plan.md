# A closed consumer's reads outgrew the plan

`storage/02`

**Found by** an independent tester (a model) of the storage.

**How it showed.** The plan said 45 MB. After a consumer with checkpoints had closed, both holders kept 240 MB.

**Cause.** The brokers keep such a consumer's reads for one more interval of the producer, so that it can resume. The
plan did not count that.

**Fix.** Both go by `Coupling.abandoned_from`. Releasing the reads sooner would have broken the promise that the
consumer can resume.

**Cost.** `plan` gives larger figures where both ends take checkpoints, and the check of the disks goes by them.

**Test.** `test_a_closed_consumer_s_reads_count_until_its_producer_s_next_checkpoint`.
