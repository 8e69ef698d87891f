# A run on a cloned volume kept its identity

`tools20/05`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The clone and its original wrote one archive, which ended with days of both.

**Cause.** Equal inodes and times on two devices were taken for two mounts of one folder.

**Fix.** Not if both are local file systems. A clone that a file server exports has the same inodes and times too, so a new file is made in
one folder, and looked for in the other. Only a folder that cannot be written is still judged by its times.

**Cost.** One file is made and removed, where inodes are equal and devices are not.

**Test.** `test_a_cloned_volume_is_not_a_second_mount`, in tests/cluster/test_seats_and_stops.py. It fakes the inodes and the table of
mounts. No file server was tried.
