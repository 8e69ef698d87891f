# A merge's parts change over at different reads

`changeover/09`

**Found by** an independent tester (a model) of upgrades.

**How it showed.** After a power cut, one or two merged reads had one part by the old weights and another by the new. They differed from both
releases' by up to 0.003, in values of about 100.

**Cause.** A rank then counts as having read all that a part's producers had put, and that depends on the part's lag.

**Open.** The coordinator could wait for all parts' reports. That was not built: a part that cannot be planned never reports, so a get would
hang in the first part, where today it raises the second's error.
