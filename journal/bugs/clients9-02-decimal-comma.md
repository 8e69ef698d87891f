# A decimal comma made different units equal

`clients9/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** After `setlocale(LC_ALL, "")` in German, `kgC m-2` passed for `gC m-2`, and `2.5 cm` was 20 mm. Under `C.UTF-8` the same call made the import of cf_units fail.

**Cause.** UDUNITS reads and writes numbers by `LC_NUMERIC`, also the sizes that Gridlink invents for unknown words.

**Fix.** The library is imported and called with `LC_NUMERIC` set to `C`, which is then put back. Writing 2.5 as `25e-1` would have mended neither the import nor what the library writes.

**Cost.** The locale is the process's, so a model's other threads have a decimal point for that moment. Each text is read once.

**Tests.** `tests/config/test_locales.py`.
