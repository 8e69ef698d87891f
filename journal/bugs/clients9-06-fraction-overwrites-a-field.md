# A Fortran get wrote a fraction over another field

`clients9/06`

**Found by** an independent tester (a model) of the clients.

**How it showed.** One array was given as one field's `fraction` and as another's values. It got the fraction, with no error.

**Cause.** Shared memory was looked for among the values, among the `valid` and among the fractions, but not between them.

**Fix.** That too is refused, before the read is made.

**Cost.** More comparisons, whenever a get is given other arrays than the last.

**Test.** `test_fields_of_a_get_share_only_what_they_agree_in`.
