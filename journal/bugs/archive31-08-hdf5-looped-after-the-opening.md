# HDF5 looped on a damaged heap of a global attribute

`archive31/08`

**Found by** an independent tester (a model) of the fixes to archives and recordings. The fix for heaps deep in a file missed it.

**How it showed.** A stand-in hung with no word.

**Cause.** The library reads such an attribute only when it is asked for, after the watched opening.

**Fix.** The reading of attributes is watched too, and so is that of a variable of strings, such as an FMS mosaic's file names.
Without the fix, the test of strings was seen to run into its timeout.

**Cost.** A thread for each variable whose attributes are read, in a file over 4 MiB.

**Test.** `test_one_in_the_middle_of_a_large_file_ends_the_process_with_its_cause` in tests/grids/test_files_damage.py.
