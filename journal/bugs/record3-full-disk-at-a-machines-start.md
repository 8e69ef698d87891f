# A full disk at a machine's start gave an error that named no file

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** `broker --share` said only "[Errno 28] No space left on device". With 16 KiB free, it said "Broker m0 did not start:" and no more.

**Cause.** The error of a write has no file name, and the broker could not write its own to its log.

**Fix.** `write_whole` adds the name, and an empty log is named with its likely cause. The status stays 1: a next job would meet the same disk.

**Cost.** None.

**Test.** `test_a_machine_that_cannot_write_as_it_starts_names_the_file`, in tests/launch/test_identity_apart.py.
