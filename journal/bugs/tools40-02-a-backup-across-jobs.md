# A backup that spanned a job's end could be neither started nor rewound (partly open)

`tools40/02`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A job ended between the copying of `cluster.sqlite` and of its log, or the next job had begun when `data/` was copied. Every
start and `rewind` said that the records were older than the steps, and advised the restore that had just been made.

**Cause.** A copy's records were mended only from disks of a job that they knew.

**Fix.** `rewind --to` puts the later jobs on a copy's records, and goes on from a cut that the steps reach. A start refuses before it changes
anything, and says so. It cannot go on by itself, since a restored backup beside a later job's disks has the same bytes. Each disk now says how many
edits the run had had. Jobs beyond an edit or a rewind are not taken up, nor are two rival jobs of one generation, nor any by an earlier release.

**The same mistake elsewhere.** The records also lacked the lives of ranks that had started again during the copy, even within one job. Such a
rank's next join was refused: "another process has joined as this rank". The lives are now mended from the shards too.

**Cost.** One more number in each shard's state. A copy's first start reads the shards' logs once or twice more, also if its run was stopped.

**Test.** tests/runs/test_copies_across_jobs.py. All but the test of what must stay refused were seen to fail without the fix.

**Still open.** In the first job of a run or of an edit, the file may lack even the ranks and their cells, until SQLite first empties its log.
tests/known_issues/test_what_a_start_refuses.py has the expected failure. Two ways to keep the file more recent were weighed, and not built. Emptying the
log after every write takes more syncs, and slow syncs [have deposed coordinators](record2-04-slow-syncs-deposed-every-coordinator.md). Emptying it once, when
the ranks have joined, would spoil the copies that span that moment.
