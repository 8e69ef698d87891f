# Two places changed a model's own error

**Found by** an independent tester (a model) of the core, as a lead, with interrupts at every line of a call.

**How it showed.** A `KeyError`, `TypeError` or `IndexError` from a lazy mapping of fields, or from a signal handler
just then, left `put` as `StopIteration`, which ends an enclosing `map` in silence. A handler's `ValueError` while a schedule
was being read became "not a valid RankSchedule".

**Cause.** The first was taken for a wrong field name, and the search for that name found none. msgspec wraps any
`ValueError` or `TypeError` of a hook.

**Fix.** Both are raised as they are.

**Cost.** None.

**Test.** `test_the_error_of_a_lazy_mapping_is_raised_as_it_is` in `tests/plan/test_pieces.py`, and `tests/plan/test_codec.py`.

**Left.** Python prints and drops an exception that a handler raises inside any finalizer, ours too. The call then goes
on and gives its right result.
