# An archiver rank over land ran ahead, and a rewind then lost the month

`connectors/25`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** It left some 200 drafts, and after a rewind January had no mean.

**Cause.** The `Pacer` follows the fastest producer rank, which may be one that nobody needs. The rank then deleted the
other ranks' copies of the monthly totals, whose cuts were not yet complete.

**Fix.** After each read it waits until the archiver's slowest rank is within `max_behind` reads, which the writers'
entries tell (`sourceless.py`). It stops waiting if a producer's close may have ended the others' streams. Copies of
totals that are newer than the latest cut are kept, as far back as a rank can lead.

**Cost.** One more listing of a folder for each read of such a rank, and a status at intervals while it waits.

**Test.** `tests/apps/test_archive_histories.py`,
`test_a_rank_over_land_leaves_no_drafts_ahead_and_takes_every_checkpoint`.

Following the slowest producer rank was rejected: one that nobody needs may never put, and would then hold up every
file.

My first version could deadlock a guest with two inputs: its land rank waited for a rank that had yet to get its first
read, and meanwhile held the other input's producer. A waiting rank now also goes by the cursors in the status. The test
is `test_a_guests_rank_over_land_holds_up_no_other_input_while_it_waits`, and that of the totals is
`test_copies_of_totals_outlast_a_lead_over_the_latest_cut`.

The `Pacer` also took a producer's close in the course of a crash for its end, as in `connectors/07`. It now goes by what
the brokers tell other readers: `test_a_close_in_the_course_of_a_crash_is_not_the_end`.

The wait has since gone: such a rank no longer writes at all (`journal/ranks-without-sources.md`).
