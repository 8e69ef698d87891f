# A rewind to an edit's cut undid one rank's detach

`operator/17`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** The producer got `PeerLost`. With no edit the detach stayed.

**Cause.** `succeeding` kept only components that were wholly detached.

**Fix.** It keeps single ranks too, where the component goes on with as many ranks.

**Cost.** None.

**Test.** `test_a_detach_before_the_cut_outlives_a_rewind_to_an_edit` in tests/runs/test_reads_that_an_edit_owes.py.
