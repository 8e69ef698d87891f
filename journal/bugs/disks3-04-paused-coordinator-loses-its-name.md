# A paused coordinator lost its name at once

`disks3/04`

**Found by** an independent tester (a model) of the fixes to disks and launchers.

**How it showed.** The coordinator's broker was paused for 8 s, and another machine was started under its name by mistake. The
newcomer got the name, and the seed left when it woke.

**Cause.** [A namesake](known-30-a-namesake-displaces-a-paused-broker.md) waited only while the old life was connected, which it
had never been to the new coordinator.

**Fix.** In a coordinator's first 10 s, or half of `lost`, a namesake from elsewhere also waits for a life of this job that has
yet to connect, and is not known to have ended. If that comes, it is asked as usual.

**Cost.** That wait, to replace a lost coordinator's machine by hand. Spares and new jobs do not wait.

**Test.** `test_so_it_does_for_one_that_has_yet_to_find_a_new_coordinator`.
