# A rewind to a new cut lost the month's mean

`parts9/04`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** Checkpoints went from every 10 days to every 4, and the run was rewound to day 12, which the archiver had read before that edit.
January got a warning and no file. Its days were all there.

**Cause.** Totals are copied only at the cuts that the run file has when the read is made.

**A first fix** made the missing copy from the daily files, to save room. It failed if a day was moved, changed, half written or by 0.4.0,
or if the ranks or fields had changed, and it rounded the fractions. It is deleted.

**Fix.** In a run with checkpoints, the totals are kept at every read past the newest cut. A copy is a hard link, made just before the
totals are replaced, so it writes no more bytes. The month has the bits of a run that never went back.

**Cost.** 24 bytes for each value and read, for about one checkpoint interval. Once copies gather, one rank asks for the cuts at each read.

**Left.** No copy exists of a time that the archiver passed under 0.5.0, or while the run had no checkpoints, as it may with a stand-in's output.
Keeping copies in every run without checkpoints was not thought worth that room. Such a month is now counted from its files, each checked against
the digest of its read (archive/07). That failed if the files had gone to tape.

**Second fix.** The usual way to such a time is a restored backup, with an `--out` outside the run's folder. No archive can know which
times have backups, so the run's folder now keeps the same totals and copies, and each backup has its own. They are written through the
fence, and heed the run's rewinds by a note of their own. Keeping a copy in the archive at each job's end was rejected: it grows with the
chain, and misses killed jobs and live backups.

**Its cost.** With `--monthly` and an outside `--out`, each read's totals are written and synced twice, and take their room twice. It was not timed.

**Third fix.** Without totals, the month was lost in silence until its last day, and was then said to be "read only in part". A life
counted the files only once, so fetching them from tape did not help before the next job. Now the first read that cannot be counted names the
missing file, and the files are counted again at the month's last read. That costs one more try in such a month.

**Still open** if the files do not come back, and no fix is possible. The days before the cut are then in three places. The run has released
their steps. Their digests give no values. The later totals have them only summed with abandoned days, whose files are gone too.
Holding the run until the files return was rejected, since they may have been deleted on purpose. tests/apps/test_archive_asks_for_a_months_files.py
shows it for a backup and for a rewind.

**Tests.** `tests/apps/test_archive_asks_for_a_months_files.py`, whose first two were seen to fail without the third fix,
`tests/apps/test_archive_recounts_a_month.py`, and `test_a_backup_has_its_months_totals_though_the_files_are_gone` in
tests/apps/test_archive_follows_the_present_history.py.

**Since** [the manifest](../the-manifest.md), the later days' totals are kept, and any later job that finds the files writes the month.
