# A rank over land that stopped reading ended a replay early

`clients13/06`

**Found by** an independent tester (a model) of the clients.

**How it showed.** One of two recorded ranks stopped reading once `has_sources` was false. A replay on one rank got `EndOfStream` after one of five reads, and exited with 0.

**Cause.** Any cell whose recording had ended was taken for the end of the stream.

**Fix.** If only cells of ranks with no sources lack the read, the get raises `DataLost`, and says to replay on the recorded decomposition. Making those cells up was not tried:
their values depend on `fill`, merges and edits.

**Recordings by 0.4.0** do not say which cells had sources. There a rank whose frames never had a fraction is taken to have none.

**Test.** `test_a_rank_over_land_that_stopped_reading_is_not_the_end_of_a_replay`.
