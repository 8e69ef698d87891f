# A replaced machine's late join displaced the spare's rank

`core13/03`, the rest of `launch/12`

**Found by** an independent tester (a model) of the core.

**How it showed.** A machine was cut off for 10 s while its models started, and a spare took over. When the network
returned, the old ranks' joins got through to the seeds. The run failed, though it finishes with no spare.

**Cause.** The coordinator asked which machine has a share when it restarted a component, but not when a rank joined.

**Fix.** `RegisterRank` names the rank's machine. It is refused if a live broker of another machine has that share.
The message changed within protocol 5, which no release has had. The models in protocol/ have no machines or shares.

**Cost.** None.

**Test.** `test_a_late_join_on_a_replaced_machine_displaces_no_rank_of_the_spare` in `tests/launch/test_restarting.py`.
