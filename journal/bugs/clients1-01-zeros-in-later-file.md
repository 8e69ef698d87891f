# Zeros over land passed in a later file

`clients1/01`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Land arrived as 0 K from the second file on.

**Cause.** Only the first record was checked.

**Fix.** The last record of each file is checked, and twelve spread over the series. Left: it is a sample, of at most
1,000 files and fewer on a large grid, so zeros in a few records inside a file can pass.

**Cost.** Those reads, once at the start.

**Test.** tests/bindings/test_forcing_labels.py.
