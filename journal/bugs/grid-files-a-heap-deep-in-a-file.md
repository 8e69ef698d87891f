# A damaged heap deep in a netCDF-4 file made HDF5 loop for ever

**Found by** fuzzing, and listed as a known issue. See [grid files](../grid-files.md).

**How it showed.** The process spun in the library, and heeded no Ctrl-C.

**Cause.** Only the heaps within 4 MiB of the file's ends were walked beforehand.

**Fix.** If an opening takes over 5 s, a thread searches the whole file. If it finds a broken heap, and the library has not returned 5 s later,
the process names the file and exits with 1. No exception can leave that loop. Searching first would read every byte of a forcing
series, and opening in a child process would start processes under MPI.

**Cost.** A thread for each opening of a file over 4 MiB. It was not timed.

**Test.** `test_one_in_the_middle_of_a_large_file_ends_the_process_with_its_cause` in tests/grids/test_files_damage.py.
