# Renaming its only reader's input let a stand-in drop values under the mask

`parts3/07`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** The job warned and exited with 0, where it should have been refused.

**Cause.** A field passed for added by an edit if no input of the first job still read it.

**Fix.** No field is excused any more, so nothing need tell an added one from the others. After an edit the mask widens, or the job
is refused (`user/02`). Values are dropped only with `--keep-mask`.

A first fix took no field for added if its grid had no first reader left. With two outputs on the grid it still only warned.

**Cost.** An added field that has values over land unmasks it for its grid's other fields, as in a new run, and so changes their
`coverage`. If a reader fills, the job is refused, though `check --dir`, which sees no files, has accepted the edit.

**Test.** `test_no_value_is_dropped_because_one_of_two_readers_was_renamed` in `tests/bindings/test_stand_in_rejoins.py`.
