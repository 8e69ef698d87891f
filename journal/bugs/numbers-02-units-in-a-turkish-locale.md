# `KELVIN` was refused in a Turkish locale

`numbers/02`

**Found by** a developer (a model), who confirmed a lead that was handed on.

**How it showed.** After `setlocale(LC_ALL, "")` in Turkish, 156 of 1,725 spellings of the names in UDUNITS's database were not read as in the C locale. Nearly all have a capital `I`.

**Cause.** UDUNITS folds a name's case by `LC_CTYPE`, and in Turkish `I` is not the capital of `i`.

**Fix.** The calling thread uses `C.UTF-8` while the library is imported or called. All 1,725 then agree. Setting the process's `LC_CTYPE` would have changed the
encoding of a file that another thread opened at that moment.

**What failed.** At first only the look-ups had that locale. But the library sorts its names as it loads them, and then lost 30 spellings, such as `abampere`.

**Cost.** Those 30 are still lost, and so not converted, if a model itself imports cf_units after it has set a Turkish locale. They are the CGS units that begin with `ab`, and `IT_Btu` and `IT_calorie`.

**Test.** `test_in_another_language` in `tests/config/test_locales.py`.
