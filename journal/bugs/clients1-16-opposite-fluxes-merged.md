# A merge averaged opposite fluxes

`clients1/16`

**Found by** an independent tester (a model) of the clients.

**How it showed.** An upward 100 and a downward -100 gave 0.

**Cause.** Standard names were not compared.

**Fix.** Names that differ by opposite directions are refused. Refusing all that differ was rejected: sea and ice
temperatures are rightly merged.

**Cost.** None to speak of.

**Test.** tests/config/test_opposite_fluxes.py.
