# Labels in the run file alone were not used

`clients1/19`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A file with no units put land as 0 K, and a direction went the long way round.

**Cause.** The checks read only the file's attributes.

**Fix.** A stored field takes the run file's units and standard name where it has none.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_labels.py.
