# New archiver ranks lost the days that a rank over land lacked

`connectors/12`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** After a change from 4 ranks to 2, some days and their month had no file.

**Cause.** A rank without sources holds no step, so it can be behind reads that are released. The new ranks began at the slowest
rank with sources.

**Fix.** Before its first read is stored, a new rank writes those days for the cells of such a band. They have no source, so any
read gives their values. The edit itself can keep nothing more, and refusing it would have stopped most changes of an archiver's
ranks.

**Cost.** One `coverage` call in such a rank's first job.

**Test.** tests/apps/test_archive_land_left_behind.py.
