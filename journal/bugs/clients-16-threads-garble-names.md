# Fortran threads garbled one another's names

`clients/16`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With four OpenMP threads, each with its own link, puts failed at random with names that were cut
short.

**Cause.** gfortran keeps the length of a `character(:)` result in a static variable at each call site.
`gridlink_message()` and `link%component()` put one in the model's own code too.

**Fix.** No function has such a result. C strings are arrays of characters, and the two public functions declare their
lengths.

**Cost.** None.

**Test.** `tests/bindings/test_what_fortran_names.py`, `test_threads_share_no_length_of_a_text`, which looks for those
variables in the library and in a caller, and so needs no race.
