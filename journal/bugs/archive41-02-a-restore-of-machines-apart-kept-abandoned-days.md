# A restore of machines that share no folder kept a guest's abandoned days

`archive41/02` and `archive41/04`

**Found by** an independent tester (a model) of the archiver's fixes. The first came from the fix of [clients40/07](clients40-07-one-old-disk-took-back-valid-files.md).

**How it showed.** All machines were restored, one job ran without the guest archiver, and the next with it. Abandoned days stayed between valid
ones, with no word. In the first, the copies were from mid-job. In the second, the guest came back on another machine.

**Cause.** A life counted as valid if the run's records had its start, but a copy from mid-job has the start and lacks the later reads. And a
folder judged only its own machine's lives.

**Fix.** Each life leaves a note beside its signature of what it saw in the run's records: the starts, the rewinds, and the checkpoint that all producers had.
A guest renews it every minute, and at its end. The records note what they had reached in each start that no stop ended (`RunRecord.broken_off`).

- A life whose start the records lack is abandoned, on whatever machine, if they still have an earlier start that it saw.
- A guest's life that saw the records come further than its start ever did proves that the run has gone back. Its machine's folder tells from which read.
- With only one of those two signs, a restore of all looks like a crash and one old disk. A guest is then refused before anything is moved, and is told
  the remedy for each. It is not if it will write all those days again.

**Rejected.** Letting the folder judge every start that was broken off would move valid days after a crash and one old disk. Bounding that by the last
checkpoint would still move those that were saved after it.

**It stayed open**. If the guest noted no checkpoint after a copy from mid-job, and comes
back on another machine, there is neither sign. To that guest it is a plain crash, after which those days are valid, and must be neither moved nor refused.

**Wrong guesses.** That every start has a name in the records: the first has none. And that a life ends with its start: a guest may outlast a cold start.

**Cost.** Only where machines share no folder: each archiver's or recorded rank also gets the components' records as it joins, and a guest asks once a minute. Neither was
timed. A guest whose own machine has an old disk, and whose job had also crashed past its last checkpoint, is refused until one file is deleted.

**Tests.** The last five in tests/launch/test_archives_of_machines_apart.py. The restore from mid-job, the refusal and the trial on another machine were seen to fail
without the fix. The others hold that one old disk still takes back nothing.

**Ended** by [the manifest](../the-manifest.md). The guest is refused, and `gridlink adopt` moves what it wrote after the backup's last cut.
