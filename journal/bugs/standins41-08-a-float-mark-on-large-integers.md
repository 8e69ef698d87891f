# A float32 mark missed the integer that it was rounded from

`standins41/08`

**Found by** an independent tester (a model) of stand-ins.

**How it showed.** Under `missing_value = float32(99999999)`, which is 1e8, the int32 value 99999999 was read as data, in a put or a file.

**Cause.** Rounded forms were tried only for floats. Here the mark's own digits are lost, and nine integers round to it.

A float64 array had the same gap.

**Fix.** `rounded_from`, in grids/marks.py, gives the integers that such a mark stands for, to files and puts alike. It takes the
first of these that rounds to the mark: the variable's other mark, if that is exact; a usual mark, which is all nines, an end of a
32-bit type or a number of six digits; or else every integer within 256 of it.

**Rejected.** Comparing all values in 32 bits. A field that is packed into int32 has its least value at -2147483646, which rounds to the
same float as the usual mark, so every dry cell of rain would have been masked.

**Cost.** Under a float32 mark of 1e8, a true 99999999 is missing too: nothing tells the two marks apart. An unusual mark that
rounds to a usual one, such as 99999998, is still taken for that one. Marks of other types and sizes cost nothing.

**Test.** The last three in tests/bindings/test_marks_of_labelled_puts.py. The first two were seen to fail without the fix.
