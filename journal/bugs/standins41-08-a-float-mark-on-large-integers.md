# Open: a float32 mark misses the integer that it was rounded from

`standins41/08`

**Found by** an independent tester (a model) of stand-ins.

**How it showed.** Under `missing_value = float32(99999999)`, which is 1e8, the int32 value 99999999 is read as data, in a put or a file.

**Cause.** Rounded forms are tried only for floats. Here the mark's own digits are lost, and nine integers round to it.

**Not attempted.** Masking them all would hide true counts beside a mark that is exact. CF asks for a mark of the variable's own type.

**Test.** tests/known_issues/test_marks_and_misses.py, an expected failure.
