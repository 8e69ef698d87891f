# A machine with an empty folder was refused, with the same run file

`tools1/05`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After fields were reordered, or an input gained `vectors`, no spare could join.

**Cause.** The fingerprint is of each folder's stored run, which keeps the first order, and keeps gained pairs apart.

**Fix.** The fingerprint sorts fields, inputs and outputs, and lists gained pairs with the others. This is partial. For an input with `reduce`, gained
pairs order the stored totals differently, so the refusal is right and stays. So does that for reordered components, whose
order deals the ranks to the machines.

**Cost.** None.

**Test.** tests/config/test_fingerprint_of_a_stored_run.py, in which the open case is expected to fail.
