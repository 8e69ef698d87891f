# One input's frames were replayed as another's

`known/15`

**Found by** earlier testing by models, and listed as a known issue.

**How it showed.** A `.frames` file that was copied over another input's gave that input's values.

**Cause.** A frame's checksum covered its time, but not its input.

**Fix.** In format 2 it also covers the run, the input and the set of cells. Recordings of format 1 are read and
continued as they are, without this check.

**Cost.** 0.4.0 cannot read format 2.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_the_frames_of_another_input_are_not_taken_for_its_own`. The
fuzzer no longer excuses this case.

**Left, with no fix possible.** A file of format 1 is only values, masks and fractions, with a checksum of these and the time.
Take a run in which input B had just A's values. Its true recording is byte for byte the one in which A's file was copied over
B's, and a reader must accept it. Refusing equal files was considered: two inputs of one output, or two constant fields,
rightly give them, and a swap of two files gives none.
