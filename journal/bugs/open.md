# Open bugs that have no file of their own

The [known issues](../../docs/known-issues.md) list every open bug. What a fix has left is in that bug's file. The tests are in
[tests/known_issues/](../../tests/known_issues). All testers here were independent models.

| Name | Found by | How it shows | Cause | Tried |
| --- | --- | --- | --- | --- |
| `known/26`, `known/31` | Runs of 0.4.0 on about 1,000 machines | A dense schedule gave no first frames, and brokers outlived SIGTERM | Not known. [Two candidates](../dense-set-up.md) for the first are fixed | Neither showed on one host, with up to 400 brokers. `tests/runs/test_sigterm_to_every_broker.py` passes with 16 brokers. No test shows either bug |
| `vouching/01` | A test of the archive that hung | After a restart, a rank that was ahead and makes no call holds up its peers, even if nobody reads its cells | [The edge](../the-edge-of-a-restart.md#an-open-bug-a-rank-that-nobody-reads) belongs to a whole component | Nothing. A fix would change the model of the protocol |
