# The archiver kept a wrong factor of 0.4.0

`tools4/05`

**Found by** an independent tester (a model) of the fixes for stored runs and edits.

**How it showed.** 0.4.0 multiplied `mm 24h-1` by 576 to get `mm/day`. After the upgrade, the archiver still did so for the
mean that was open.

**Cause.** A saved step's factor was corrected only by copying today's, to the same units. With a right factor of 1 there
was none to copy. Nor was there if the same edit chose other units, or removed the field.

**Fix.** An edit works out each kept field's factor again from its own two units, whatever today's field is.

**Cost.** None. A factor between units that are now refused as unclear stays, unless the edit gives them their brackets.

**Test.** `test_the_archiver_keeps_its_units_but_not_a_wrong_factor` in `tests/config/test_units_of_a_stored_run.py`.
