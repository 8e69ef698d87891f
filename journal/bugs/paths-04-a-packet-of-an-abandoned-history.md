# A rank of the old job sent a step that a rewind had forgotten

`paths/04`

**Found by** an independent tester (a model) of the paths that a read may take.

**How it showed.** After `down`, `rewind` and `up`, a new consumer dialled a suspended producer of the old job, and
returned its packet.

**Cause.** A shard kept its ranks' addresses across jobs, and handed them out with any kept read.

**Fix.** `ShardState.resume` blanks the address of each rank behind a fence, be it of `down`, a rewind or a power cut,
and a consumer dials no blank address.

**Cost.** None.

**Test.** `tests/runs/test_what_a_rank_trusts.py`, `test_no_rank_of_an_earlier_job_is_dialled`.
