# A rank that never read from its producer ended a replay early

`values14/03`

**Found by** an independent tester (a model) of values.

**How it showed.** A recorded rank learned from `link.coverage` that it lay over land, and made only its `initial` read. A replay on one rank got `EndOfStream` after one of six reads, and exited with 0.

**Cause.** The fix of `clients13/06` knows such a rank by a note that its first read from the producer writes.

**Fix.** If a cell with sources has the read, the stream had not ended. Cells of a rank that recorded no read from the producer then give `DataLost` too.
To write the note from the coverage would be wrong: with `fill = "nearest"`, a cell that nothing covers has sources.

**Cost.** A rank whose very first get met the end of the stream, or that died before it, leaves the same recording. If other ranks have that read, a replay that needs both now gets `DataLost` there, not `EndOfStream`.

**Tests.** `test_a_rank_over_land_that_made_no_get_is_not_the_end_of_a_replay`, and as its control `test_a_replay_ends_at_once_if_only_a_rank_with_no_sources_has_read`.
