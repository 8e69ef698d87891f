# Cells filled by "nearest" got another day's values

`clients3/02`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** In a new folder, the days that other ranks had begun got a later day's temperature over land.

**Cause.** The fix of `connectors/12` took cells with no fraction and no coverage for constant, and copied the present read
into earlier days. Cells that `fill = "nearest"` fills have neither. Only unreleased code did this.

**Fix.** No read is ever copied: cells without sources get what the run file says. Cells count as such only if the
schedule says so, or if an earlier rank wrote them and the input takes no value from a nearest source.

**Cost.** None.

**Test.** `tests/apps/test_archive_land_holds_up_no_file.py`, `test_cells_that_are_filled_from_afar_are_not_taken_for_it`.
