# A repeated get between puts changed at the upgrade

`values41/01`

**Found by** an independent tester (a model) of the fixes to directions, merged shares and CDO's history.

**How it showed.** A direction in radians was 185 degrees under 0.6.0, and 5 when the get was repeated. The consumer's next
put raised `ReplayMismatch`. A negative one in degrees changed by 360.

**Cause.** The served reads had a changeover, but the line between them had none.

**Fix.** A get whose later read was served by an earlier plan takes 0.6.0's line (upgrade/directions.py). The stand-in shares
the line, but needs no changeover: it begins at its first unsaved put.

**Cost.** None.

**Test.** tests/runs/test_directions_between_puts_across_the_upgrade.py, on a folder that 0.6.0 wrote. Seen to fail without
the fix.
