# A `time` that had varied, and then stayed behind, was never refused

`clients/13`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A model that ran past the end of its file put the last record 237 more times.

**Cause.** Only a date that differed from the put before was checked.

**Fix.** The longest spacing of the records so far is kept, and a held record is held to it. Records five days or more
apart get a quarter more, since March is longer than February.

**Cost.** A series whose spacing suddenly widens, with each record held until the next, is refused. The message says how
to drop the date.

**Test.** `tests/bindings/test_arrays_as_meant.py`, `test_a_date_that_has_moved_may_not_stay_behind` and
`test_a_record_may_be_held_through_a_longer_month`.
