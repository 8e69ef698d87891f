# A wider mask changed reads, dropped others, and spoilt a recording

**Since 0.8.0**, what was left open here is ended: see [A stand-in checks its whole job first](../checking-a-stand-ins-whole-job.md). The rest of this file describes 0.7.0.

`parts8/02` to `parts8/07`

**Found by** an independent tester (a model) of the fix of `user/02`, which caused them.

| Name | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 02 | A model that resumed from a checkpoint got other values, and `ReplayMismatch` in every later job | Its reads were made again with the new weights | Refused while a reader has reads past its checkpoint, as an edit of `weights` is |
| 03 | A map file dropped the new cells in silence | It had the old mask | Refused while the map masks any of them |
| 05 | A recording could no longer be replayed | It had tracks of both of the model's masks | The recorder refuses a second grid before it writes a track |
| 06 | A rank without sources read ahead in the first job after 0.4.0 | That release did not note which stand-ins mask | That job waits for them: see below |
| 07 | A reader that gained sources skipped reads, with exit 0 | Their puts had been released, since nobody needed them | Refused while the reader's next read is before the feed's `whole_from` |

The same mistake could give one read two coasts, if only some ranks had made it. That is refused for every input. At first plain conservative ones were spared, and their last bits could differ between ranks.
Each refusal of the stand-in comes before it notes the wider mask, so `--keep-mask` still works.

**A wrong guess.** The first fix of 02 spared plain conservative inputs, for which the tester's script passed. But on random grids and masks,
a source that is invalid in place of masked changed the last bits of values or fractions in over half the cases.

**Cost.** Ranks at different reads need a job with the earlier files first. A chain whose job ends between checkpoints needs a rewind before its mask can widen. The refusal of 07 does not ask whether the new cells
reach that reader, so it also meets one that stays without sources, or needs only some of the stand-in's ranks. With a `lag` and no checkpoints,
such a run can only keep its mask.

**A stand-in inside a script (06).** The first fix went by the words `gridlink stand-in` in the command, and only in the very first start, so an
`up` and `down` undid it. That start now marks each producer as unknown until it joins. An unknown one that 0.4.0 recorded as timeless is waited for like
any stand-in. With checkpoints it left just a model's records, so only its readers' gets wait, for as long as they would for a put. Making every put wait
for every producer was rejected: models that meet in an MPI barrier between one's put and another's join would hang. It costs such a job's first read of
a saved step, or of an `initial` file, the wait for that join. The script, changed to use a wrapper, fails without this on the real 0.4.0, and passes with it.

**Two leads that were no wrong answers.** A reader that makes the wider mask itself is refused, by the code, if it joins before the stand-in; the manual now says so.
A replay of the archiver with its run stopped ends after `timeouts.lost` with "start them with `gridlink up`", and that works.

**A record outside the sample (04).** In a very long series its value stopped the job, and only a new run could have it. Reading every record would hold
up each job for minutes, and masking nothing, as a first job does, would end the filling of land. The stand-in now notes the put. Once a rewind has
gone back before it, each job reads every record, and the mask widens as for any later file. That costs only such runs their minutes.

Going on without a rewind was [built first](../paths/widen-at-once-for-a-missed-record.patch): the note asked for a carryover, and `gridlink run` began again. It exited with 0 and the values missing. The rank
that had found them had no unmasked cell, so nobody had waited for it, and the other ranks had put and read on. The note also raced with a rank that was
still joining, which then made another mask. Noting the cells was rejected: they would stay unmasked after a faulty file had been replaced.

**Left.** That job still stops once, and a model without checkpoints cannot be rewound.

**Tests.** `test_no_mask_widens_*` in tests/bindings/test_stand_in_rejoins.py, tests/bindings/test_spreading_ice.py,
`test_no_frames_are_added_once_the_models_mask_has_widened`, and for 04 `test_after_a_rewind_a_mask_widens_for_records_that_its_sample_missed`,
which was seen to fail without the fix, and tests/known_issues/test_files_and_settings.py.
