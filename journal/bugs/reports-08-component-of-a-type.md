# A component of a derived type was read and written as the whole element

`reports/08`

**Found by** a tester (a model), from a report of earlier use.

**How it showed.** With `valid=cell%icy` every cell counted as valid, and a get into `seen%sea` overwrote `seen%icy`.

**Cause.** For a pointer dummy, gfortran describes the parent array and leaves out the component's offset. `type_of`
took any element of 1, 4 or 8 bytes for an integer.

**Fix.** A descriptor of a derived type is refused, with a message that says what to give instead. It cannot be made to
work together with the refusal in `clients/09`: see that entry.

**Cost.** A component of a type that has only one worked by luck, and is refused too.

**Test.** `tests/bindings/test_what_fortran_names.py`, `test_a_component_of_a_derived_type_arrives_or_is_refused`.
