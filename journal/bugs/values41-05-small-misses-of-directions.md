# Small misses of directions

`values41/05`

**Found by** an independent tester (a model) of the fixes to directions, merged shares and CDO's history.

**How it showed.** (a) `fill = -999` gave a monthly mean of 81. (b) A month of 179, 179 and -170 was 182.5. (c) Directions
that cancel were scaled under `"cell"`. (d) In a merge, a part with no standard name blended its own cells plainly. (e) A
month had no mean of a direction whose units were edited in it.

**Cause.** (a) The number was taken for an angle. (b) The archiver took the range from the plain total's sign. (c) The plain
mean stood, and it held the fraction. (d) A part knows only its own output. (e) Totals with components were never converted.

**Fix.** (a) A cell with no fraction keeps its number. (b) The totals count negative values, as inputs do. (c) It is divided
by the fraction. Our first try, a second pass with no `by_cell`, did nothing here: rows may come scaled already. (d) A part's
coupling lists the fields that another part calls directions. It is worked out from the run file, which stays as it was, and
a stored run changes over as for any direction. (e) Components have no units, and are kept.

**Cost.** One more plane in a direction's monthly totals. Such a part sends three more planes.

**Test.** tests/apps/test_archive_directions.py and tests/runs/test_directions.py. Seen to fail without the fix.
