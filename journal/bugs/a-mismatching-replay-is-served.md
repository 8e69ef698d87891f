# A replay that differs after a power cut is served

This is open. An independent tester, a model, found it.

**How it shows.** With copies in memory, one consumer reads 1.0, and a power cut takes the step. The producer replays it with 2.0, and gets
`ReplayMismatch`. Another consumer then reads 2.0 with no error, and the first values are refused from then on.

**Cause.** `ShardState.apply` saves the put before it compares the lost digest. That was [chosen](../digests-on-disk.md), and 0.5.0 documents it.

**The fix, which was not tried.** Unless `replay = "keep-first"`, leave the put unsaved, and send none of its packets. A model that catches the error could then no
longer go on with its next put, so this needs an upgrade step. `protocol/trace.m` would change first.
