# A damaged copy replaced the disk of a broker that had only crashed

`storage/08`

**Found by** an independent tester (a model) of storage.

**How it showed.** One holder's disk had a flipped bit, and the other was killed and started again 5 s later. The step was lost.

**Cause.** A free lock proved that the sound holder had ended, and `Placer._sources` then stopped waiting for its disk.

**Fix.** The same rule as for [`storage/04`](storage-04-late-sound-disk.md): an ended life says nothing about its disk.

**Cost.** The shard waits until that broker starts again or is given up.

**Test.** `test_a_damaged_copy_waits_for_the_disk_of_a_broker_that_is_known_to_have_crashed`, in the simulator.
