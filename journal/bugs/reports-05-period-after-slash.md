# `kg/m2s` to `kg/m2day` was upside down

`reports/05`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** 1e-4 became 1.16e-9 instead of 8.64.

**Cause.** UDUNITS divides by only the first factor after a slash.

**Fix.** Both units are also read loosely, with the whole product as the denominator, and are refused if that gives
another factor. Always reading them loosely was rejected: `kg/kg m s-1` is sound UDUNITS. Two false refusals went too:
`1.e-3` was split at its point, and UDUNITS lacks `dyn`.

**Cost.** Each comparison parses four more units, once.

**Test.** tests/config/test_loose_spellings.py.
