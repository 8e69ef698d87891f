# A run on a cloned volume kept its identity

`tools20/05`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The clone and its original wrote one archive, which ended with days of both.

**Cause.** Equal inodes and times on two devices were taken for two mounts of one folder.

**Fix.** Not if both are local file systems. A clone that a file server exports still looks like a second mount.

**Cost.** None known.

**Test.** `test_a_cloned_volume_is_not_a_second_mount`, in tests/cluster/test_seats_and_stops.py.

**Still open** for an exported clone. No fix was tried. tests/known_issues/test_clones_and_leftovers.py shows it with a
faked table of mounts, not with a file server.
