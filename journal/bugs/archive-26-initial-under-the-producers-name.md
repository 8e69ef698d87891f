# `initial` refused the producer's name for a converted field

`archive/26`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** The file was said to have no such variable.

**Cause.** That name was ruled out, lest it have the producer's units.

**Fix.** It is taken if it states its units, which must be the consumer's.

**Cost.** None to speak of.

**Test.** tests/runs/test_values_of_methods.py.
