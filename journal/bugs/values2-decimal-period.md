# A period with a decimal point was not kept with its unit

A lead of the tester of `values2`.

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** `mm 0.5h-1` became `mm/3h` by 1.5, not 6.

**Cause.** Only whole numbers were grouped with their period. UDUNITS reads `mm 0.5h-1` as 0.5 mm/h, and `mm/3h` as a
length times a time, so one side was read as it is meant and the other was not.

**Fix.** Decimals are grouped too. `mm 0.5 h-1` may be a scale or a period, and is refused.

**Cost.** None.

**Test.** tests/config/test_loose_spellings.py.
