# An added field in % changed the last bits of reads that had been made

`tools13/06`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A job ended between checkpoints, and an edit let an input with `normalize = "cell"` read a cover in `%`. Its other
fields came out with other last bits, and the replay raised `ReplayMismatch`.

**Cause.** The weights are rounded down so that no full cover gives more than whole, for the units of all the input's fields.

**Fix.** An edit that changes the set of those wholes is refused while the input has reads past its `restart_time`. Rounding each field
by itself would need a plan for each unit, and would change the bits of stored runs.

**Cost.** The edit waits for a checkpoint or a rewind. So does any edit that would drop a spent version with the last such field.
Saved steps that have yet to be read, or are read after a rewind, get the new rounding.

**Test.** `test_a_field_in_percent_changes_no_bit_of_a_read_that_is_made_again` in tests/runs/test_earlier_fields_under_later_settings.py.
