# A put took a rounded missing-value mark for data

**Found by** a developer (a model), from a lead of an independent tester (a model) of the clients.

**How it showed.** An xarray of float64 with `missing_value = float32(1e20)` was read as 1e20, valid, with no error. So were values
that had once been in 32 bits under a mark in 64, a mark written as text, and any of these after `xarray.open_dataset`, which compares
exactly and then moves the mark to `encoding`.

**Cause.** Files were read by one rule, which allows for rounding either way, and puts by another, which mended only float32 values.

**Fix.** Both use `grids/marks.py`. Of a mark in `encoding` only the rounded forms count. The exact one has been decoded already, so
a value that equals it was set since, as by `fillna(0)` under a `_FillValue` of 0.

**Cost.** One more pass over a labelled array whose `encoding` has a mark that 32 bits would round. Plain arrays are untouched.

**Test.** tests/bindings/test_marks_of_labelled_puts.py. Its tests of marks were seen to fail without the fix.

## What that fix broke or left

`standins41/01`, `standins41/02`. **Found by** an independent tester (a model) of the fix.

- **A regression.** A mark beyond the range of 32 bits, such as 1e-99 or 1e100, rounded to 0 or to infinity. True zeros, and a model's
  infinities, then arrived as missing. Files had long lost their zeros in the same way. Such a mark now has no rounded form.
- **A wrong guess.** I took a mark in `encoding` to have been applied. xarray moves text there without applying it, and packed
  arrays were not looked at. The marks that it cannot have found are now unpacked by xarray itself, and masked.
- Text such as "1.e+20f" is read as its number. Other text with a digit in it is refused, as it is in a file.

**Cost.** A put of an array that was packed, and has such a mark, makes one more small call of `xarray.decode_cf`.

**Test.** The last four in the same file, each seen to fail without the fix.
