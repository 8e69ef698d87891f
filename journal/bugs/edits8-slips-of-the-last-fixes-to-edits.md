# Slips of the last fixes to edits and wider masks

`edits8/01` to `edits8/05`

**Found by** an independent tester (a model) of those fixes.

| Name | How it showed | Cause | Outcome |
| --- | --- | --- | --- |
| `edits8/03` | After a rewind, a mask widened and a lagged reader with no sources skipped four reads | The carryover then says nothing of what is kept, and that passed for "everything" | Refused for every lagged or reduced read across a rewind |
| `edits8/01` | A consumer that gained checkpoints was sent back to 0 | No note of an `initial` read was taken to mean that none was made | That holds only for a consumer that has made no other call |
| `edits8/02` | A model that gets the step before was sent back a step | The fix of `edits7/03` | Undone. The two kinds of model leave the same puts and reads, and this one works under 0.4.0 |
| `edits8/05` | A new input's `initial` records miss `restart_time` if its producer is a put ahead | They are counted back from the first window | Open; no fix was tried |
| `edits8/04` | Saved steps are no longer filled in the cells that a mask has gained | Those cells are now invalid there, not masked | Left as it is. A refusal was built, and failed `test_a_chain_whose_ice_spreads_reads_what_an_unbroken_run_does`: an unbroken run gives those same frames. A [second reader](../second-readings.md#the-disputed-edits804) agrees |

The whole suite then showed that the refusal of a gain within a read also stopped a stored archive of 0.3.0 from taking the keys
that its upgrade needs. Archivers, which keep a file's meaning themselves, and runs begun by 0.3.0 are now exempt, and
`test_archive_gains.py` is as it was.

**Cost.** A mask cannot widen in the job after a rewind, if a reader has a lag or a mean.

**Test.** The last two in `tests/runs/test_what_an_edit_leaves_to_the_past.py`, the last in
`tests/bindings/test_stand_in_rejoins.py`, and `tests/known_issues/test_gains_and_upgrades.py`.
