# A section of a pointer to a component was put from the wrong place

`clients/09`

**Found by** an independent tester (a model) of the clients.

**How it showed.** After `sst => state%sst`, `gridlink_field("t", sst(2:5, 2:3))` sent the salinity, with no error.

**Cause.** gfortran 12 works out the section's first address with the size of a real, and not that of the derived type.
The wrong address is all that the library is given: the descriptor is, bit for bit, that of a whole pointer to another
place. The same held for `cells`, `mask` and every other array, if the pointer was set in another procedure.

**Fix.** `described`, through which every array passes, refuses one that may be such a section: its elements are parts
of larger ones, and all its lower bounds are 1. It does so only if the compiler has the fault, which
`places_component_sections` tries out. A whole pointer with another lower bound is still used in place.

**Cost.** A whole pointer to a component whose bounds begin at 1 worked, and is now refused by gfortran 12's build,
since it cannot be told from a section. The message gives the one-line remedy. The C code reads gfortran's own
descriptor, since the standard's has no span.

**Test.** `tests/bindings/test_what_fortran_names.py`, `test_a_component_of_a_derived_type_arrives_or_is_refused`.

**What failed.** A `target` dummy, which the report proposed, gets a temporary copy that is freed when `gridlink_field`
returns: a put would read freed memory, and a get would write to it. `bind(c)`, `class(*)` and `asynchronous` dummies
get the wrong address or the copy. `volatile` does not compile. A `bind(c)` dummy makes `state%sst` itself right, but
hides the span, so the wrong section could not be refused.

**The remedy was told in part.** `sst(0:, 0:) => state%sst` is refused if `state` is allocatable or a pointer. gfortran 12 copies
`state`'s descriptor, with its type, and a derived type is the only sign of a `state%sst` that was passed with the wrong address. So
the refusal stays. `state(:, :)%sst` gives right values at `-O0` and `-O2`, and the message and manual now ask for the subscripts.
