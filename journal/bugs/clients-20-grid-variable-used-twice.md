# Making a second grid in one variable freed the first domain's grid

`clients/20`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A loop that made a grid and a domain of it crashed, or got the second grid's values on both.

**Cause.** A handle was the address of a Python object. Making a grid freed the variable's last one, whose address a
domain or a copy still held. Copies of a freed grid or a closed link had the same fault, in C too.

**Fix.** Making a grid frees nothing. Handles are numbers that are never used twice, so a stale one is refused, and
freeing twice is harmless.

**Cost.** A grid that is replaced without `free` stays in memory, as it does in C. Each call looks its handle up in a
dict.

**Test.** `tests/bindings/test_what_fortran_names.py`, `test_each_domain_keeps_its_own_grid`.
