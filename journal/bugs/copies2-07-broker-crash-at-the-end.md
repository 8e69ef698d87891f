# A broker's crash as a `--share` run ended failed its machine's command

`copies2/07`

**Found by** an independent tester (a model) of the fixes to copies and the launcher.

**How it showed.** Every rank had finished, and that machine exited with 1: the seeds were gone.

**Cause.** After the fix of `launch/04`, a machine needs its own broker's note. The seeds did not wait for a broker that
had just died and held no shard.

**Fix.** A stop that is a finish waits up to 5 s for the missing brokers of machines with shares.

**Cost.** Those 5 s, if such a machine is lost. A broker that takes longer, or dies between the coordinator's last word
and its note, still gives 1, since its machine cannot know.

**Test.** `tests/cluster/test_end_of_a_shared_run.py`.

**Why the rest stays.** Such a machine has the same files and has heard the same, whether the run then finished or failed
elsewhere, and every seed has gone. Exiting with 0 there is `launch/04` again. A longer wait only moves the limit, and delays
the end of every run that has lost a machine with no ranks. The error says that the other machines' commands tell.

**A second fix.** Only a machine that is frozen or cut off cannot know. If just its broker is slow to return, the supervisor can ask. Once
its broker has died, it now keeps [a question about the end](tools6-04-spare-exits-with-0.md) waiting with the seeds. The test is
`test_a_machine_whose_broker_is_slow_to_start_again`, in `tests/launch/test_hearing_of_the_end.py`.

**A third.** Every machine now leaves that question once its ranks have finished, so a frozen one finds the answer when it wakes.
