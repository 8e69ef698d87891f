# The refusal of a replay was forgotten by an edit, and repeated for each shard

`disks7/04`, `disks7/06`

**Found by** an independent tester (a model) of the second fix of `known/12`.

**How it showed.** The shared disk filled, and the job was killed. After `up`, `down` and an edit, other values were taken with no error
from anything. Without an edit, `gridlink run` failed once for each shard.

**Cause.** Each shard kept its refusal from job to job, until one of its own producers had met it. An edit begins shards anew.

**Fix.** The refusal lasts for one job. If a producer's shard has refused nobody by then, that job's `down` fails and says it. An edit
needs that `down`.

**Cost.** That `down` exits with 1. Whoever goes on without a rewind gets a replay that is not compared.

**Test.** `test_down_tells_if_no_producer_was_told`, in `tests/runs/test_digest_comes_first.py`. It replaces one in which the next job told.
`test_one_job_is_refused_however_many_shards_lack_their_digests` is for `disks7/06`.
