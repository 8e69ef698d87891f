# A mere stop let a replay through that could not be compared

`K10`

**Found by** a review (by a model) of the manual's limits.

**How it showed.** With both disks full, puts go on without their digests. After a power cut the producer's `join` was
refused, but only until `down`, which `gridlink run` gives by itself. So the next job of a chain replayed unchecked.

**Cause.** `ShardState.resume` cleared `untraced`, on the assumption that the user had read the error.

**Fix.** Only a rewind ends the refusal, or a join under `replay = "keep-first"`, which excuses that producer alone. An
edit is refused meanwhile. Puts still pass full disks, since nothing is then answered wrongly.

**Cost.** After two bad disks and a power cut, a chain needs its user.

**Test.** `test_a_replay_that_no_disk_can_check_is_refused_until_the_user_allows_it`, in
`tests/runs/test_digest_comes_first.py`.
