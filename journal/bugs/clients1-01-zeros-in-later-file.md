# Zeros over land passed in a later file

`clients1/01`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Land arrived as 0 K from the second file on.

**Cause.** Only the first record was checked.

**First fix.** The last record of each file is checked, and twelve spread over the series. Zeros in a few records inside
a file still passed. So did all zeros in a later job, which was only warned, and zeros at any level but the first.

**Fix.** Each record is also checked as it is put, at every level (`forcing/zeros.py`). A run goes on with such zeros
only if its last saved put was made from some, or 0.3.0 began it. The advice of a `missing_value` needs no new run.

**Cost.** The sample, once at the start. A rank compares its own cells of each record with 0, and reads the whole record
only if it finds one. A file that the sample passes stops the run when its bad record is reached. A file with zeros below
the sea floor needs a `missing_value`, since a mask has no levels.

**Test.** tests/bindings/test_forcing_labels.py and tests/bindings/test_each_record_as_meant.py.

**Since then** no run goes on with such zeros: see `values3-04-next-job-puts-zeros.md`.
