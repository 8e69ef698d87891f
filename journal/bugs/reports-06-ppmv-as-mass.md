# `ppmv` passed for `mg/kg`

`reports/06`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** 400 ppmv of CO2 arrived as 400 mg/kg.

**Cause.** Only a quotient that is written out had a kind.

**Fix.** `ppmv` and its kin are ratios of volume or moles, and `ppmw` of mass. A bare `ppm` names no kind, like `1e-6`,
and still matches any.

**Cost.** None to speak of.

**Test.** tests/config/test_loose_spellings.py.
