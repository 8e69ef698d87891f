# One seed on a copy's folder destroyed the original's records

`launch/10`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** The two right seeds took the records of the copy, which had the higher revision, and were then
refused as foreign.

**Cause.** A copy shares its etcd history with its original, and identities were judged only after etcd had run.

**Fix.** The roll call carries the run that each disk is stamped with. A seed of another run counts as absent, and the
proxy carries no raft traffic to it. The other two start after 10 s, and their coordinator refuses it.

**Cost.** One more handshake for each connection between members.

**Test.** `test_one_seed_on_the_folder_of_a_copy_that_has_gone_on_harms_neither_run`. Its first version stopped the
first job while a member was still a learner, and so had two faulty seeds.
