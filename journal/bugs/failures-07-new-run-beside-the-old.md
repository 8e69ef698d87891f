# New seeds began a new run beside the old one's holders

`failures/07`

**Found by** an independent tester (a model).

**How it showed.** All three seeds had lost their disks. Ranks began at t=0, and the machines with the saved steps were refused.

**Fix.** No rank joins a new run once such a machine has come. With `--share`, a new run waits for every machine.

**Still open.** Without `--share`, the seeds do not know how many machines there are. A rank that joins before the first old holder has come
begins a new run. The old disks are left as they are, so `recover` still works once the seeds are emptied again.
[The second attempt](../rebuilding-the-records.md#what-stays-open) found no fix either.

**A third attempt** required `--new` at a first start ([the patch](../paths/a-first-start-says-so.patch)). The expected failure
then passed, if only the first job had the option. But every first start that follows the manual was refused, and a job script
or service that keeps the option has the bug as before. Without such a word from the user, the two cases have the same bytes. It was not kept.

**Tests.** `tests/launch/test_identity_apart.py`, and the expected failure in `tests/known_issues/test_lost_seeds.py`.

**Later.** `broker --machines N` now [gives that number](../restored-disks.md#all-three-seeds-lose-their-disks). Without it, this stays a documented limit.
