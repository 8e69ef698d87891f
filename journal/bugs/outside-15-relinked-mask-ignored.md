# A large grid kept its old mask when a link led to another file

`outside/15`

**Found by** an independent tester (a model) of the guards, and of what is assumed of other software.

**How it showed.** Under `--remask`, land filler arrived as data. The two masks had one size, on a file system with whole
seconds.

**Cause.** The mapped copy of a grid knew its sources by size and times alone.

**Fix.** It also knows their inodes and resolved paths (`util/file_versions.py`).

**Cost.** None that was noticed.

**Test.** tests/grids/test_mapped_through_links.py.
