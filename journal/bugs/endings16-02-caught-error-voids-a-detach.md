# A caught error voided `detach_on_close`

`endings16/02`

**Found by** an independent tester (a model).

**How it showed.** A reader caught one `UsageError` at its start, and ended well. Its producer then failed with `PeerLost`.

**Cause.** Any failed call marked the link for good, since its close might be the model's way out.

**Fix.** The failure is forgotten once the rank has made two more gets of every input, and a put of every output.

**Cost.** None. A rank that closes sooner after an error still keeps its reads.

**Test.** `test_the_key_detaches_a_rank_that_has_gone_on_after_a_failed_call` in `tests/runs/test_detaching.py`.

**What failed.** Forgetting the error at the next good get was rejected. A Fortran model may make several gets before it
looks at their statuses, and would then lose its reads. So was going by the exit status, since its `stop` gives 0.
