# The simulator rotted both holders' disks in a move, and demanded success

**Found by** seed 517376 with `--harsh --varied`: "both copies of air's schedule are damaged".

**Cause.** A shard was moving from b0 and b1 to b0 and b2. The nemesis rotted b2's disk, which had part of the copy, and b0's 3 ms later.
It took the second fault for a single loss, since `audit.readable` read only a replica's finished state, and b2 had none.
The move then ended, and b1 dropped its sound copy.

**Two readings**, both by models.

- A second reader found it the simulator's fault, and suggested that `World.sound` reject any holder that is still copying. It noted that the former holder's
  copy is erased without the new ones being read back, which is not promised. It also agreed with the change for seed 519813, in d8722ea.
- The developer who mended it traced the seed and agreed: docs/promises.md gives `DataLost` for two damaged copies, and lets rot go unseen for one pass.
  It did not take the suggestion, which would have excused the loss of a move's source. Some holder with no state was judged in 42 of 200 harsh seeds.

**Fix.** `audit.readable` also reads the blobs that a copy in progress has got so far. The referee is unchanged.

**Cost.** Of those 200 seeds, from 517200, the judgement changes only in this one.

**Test.** `test_a_holder_whose_disk_rots_while_it_copies_counts_as_no_sound_copy` plays the seed, which failed without the fix.
