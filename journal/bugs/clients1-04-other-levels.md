# A file on other depths was accepted

`clients1/04`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Water from 4000 m was labelled 25 m.

**Cause.** Only the order of the levels was compared.

**Fix.** Where the units convert, the values must agree to a tenth of the spacing, which allows for rounding. Levels
with no units, or of another kind, are still compared by order alone.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_labels.py.
