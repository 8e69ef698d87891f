# The new reading of marks refused or hid good data

`archive43/02`, `03` and `04`, caused by the fixes for [rounded marks](a-rounded-mark-was-put-as-data.md).

**Found by** an independent tester (a model) of the mended fixes to the archive and stand-ins.

| How it showed, in an xarray put | Cause | Fix |
| --- | --- | --- |
| A `missing_value` of `"1.0D+20"` or `"-999, -888"` was refused | Text had to be one number, as C writes it | Lists and Fortran's exponent are read |
| A mark of 1e-99 hid a float32 array's zeros | It became 0 in the array's type | Such a mark has no form in that type |
| The integer 100000000 was missing beside the mark 99999999 | xarray had made floats of them, so the mark's float32 form was tried | The type in the file counts |

A stand-in's float32 file with such a tiny mark still loses its zeros, as in 0.6.0: the writer's missing cells hold 0 too.

**Cost.** None.

**Test.** Three in `tests/bindings/test_marks_of_labelled_puts.py`, from `test_text_may_be_a_list_or_as_fortran_writes_it` on. Each was seen to fail without its fix.
