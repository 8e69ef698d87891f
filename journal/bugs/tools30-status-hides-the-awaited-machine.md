# `status` said "Nobody is held up" while a new run waited for a machine

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three of four `--share` machines had come. Only their own output named the fourth.

**Cause.** The status found its causes in the waits of ranks, and none had been started.

**Fix.** While the roll call is open, its reason is the status's first cause. That includes a wait for `gridlink recover`.

**Cost.** None.

**Test.** `test_status_names_the_machine_that_a_new_run_waits_for`, in tests/launch/test_identity_apart.py.
