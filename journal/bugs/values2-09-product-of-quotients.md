# POP's `mmol/m^3 cm/s` was refused as ambiguous

`values2/09`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** It was not converted to `mol/m3 m/s`.

**Cause.** The fix of `reports/05` also read it as `mmol/(m^3 cm)/s`.

**Fix.** A speed after a space is a factor of its own. Sparing every product of two quotients would let `W/m2 nm/sr`
through upside down.

**Cost.** None.

**Test.** tests/config/test_loose_spellings.py.
