# A half-removed draft passed for a lost day

`last12/draft`

**Found by** a developer (a model), in the folder that was stored to test `last11/03`.

**How it showed.** An archiver of 0.4.0 was killed after it had published a day, as it removed the draft. The file was then moved away.
After the upgrade the archiver failed with a false `DataLost`.

**Cause.** A draft's marks go first. The draft with none counted as begun, so the rank that took over the cells over land marked it again, and
nobody else ever would. Today's archiver failed alike if it was killed between two marks.

**Fix.** A draft is begun only if it has a mark. And the file that was last noted as finished is never reported as lost.

**Cost.** None.

**Left.** 0.4.0 kept no such note. If it was killed between two marks, the draft is just like one that some ranks never wrote, so the error stays.
It names the draft, and removing that goes on.

**Tests.** The third case in `tests/apps/test_archive_of_a_land_rank_of_0_4_0.py`, and `test_nor_is_a_day_lost_whose_draft_was_half_removed`.
