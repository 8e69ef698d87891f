# Renaming its only reader's input let a stand-in drop values under the mask

`parts3/07`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** The job warned and exited with 0, where it should have been refused.

**Cause.** A field passed for added by an edit if no input of the first job still read it.

**Fix.** If no such input is left for any output of a grid, none of its fields passes for added.

**Left.** If another output of that grid still has a first reader, the run file cannot tell the field from a new one, and there
is only the warning.

**Test.** `tests/bindings/test_stand_in_rejoins.py`.
