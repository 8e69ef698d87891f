# Slips of the last fixes to archives and wider masks

`parts10/01` to `parts10/08`

**Found by** an independent tester (a model) of those fixes. No release had those in the table.

| Name | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 01 | A false `DataLost` after a power cut, with files moved away | Cells over land always count as repeated, so they were left out of a file that the others wrote again | No rank passes over a file that one has begun |
| 02 | The same after a rewind | Finishing an earlier file again lowered the note of the last one, so ranks judged differently | The note goes back only for a rewind or for other values. No read that outlives a rewind is written again |
| 03 | A rank with no cells, which made no gets, barred a wider mask | It counted as behind | Without `fill`, only ranks that had sources count |
| 04 | An archive was refused after a rewind and two changes of ranks | The rewind left the abandoned days' digests | It removes them |
| 07 | Renaming `v` took the month's mean of `u` | A meaning had the reader's names for the pair | It has the producer's |

The script of 03 went on failing for a while: its idle rank is so far behind that the refusal of `parts8/07` met it.
Its test is `test_a_mask_widens_however_far_behind_that_rank_is`.
05, 06 and 08 are what the fixes of `parts9/01`, `parts9/05` and `parts9/03` had left. They stay open, as those files say, but for 06 in a branch.

**Cost.** None.

**Tests.** The last three in tests/apps/test_archive_files_moved_away.py, the last in tests/bindings/test_stand_in_rejoins.py, and the last case of
`test_only_the_changed_fields_have_no_mean`.
