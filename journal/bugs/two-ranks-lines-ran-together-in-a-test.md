# Two ranks' lines ran together in a test

**Found by** a whole run of CI on a loaded machine.

**How it showed.** `test_two_components_are_spread_and_outlive_a_request_for_a_checkpoint` counted a host "node1ocean".

**Cause.** An unbuffered `print` writes its newline apart, and `mpirun` gives all ranks one log.

**Fix.** The tests' models write that line in one call. No assertion was changed.

**Cost.** None.

**Test.** The same. The race was seen once, and was not forced.
