# An xarray put was unpacked a second time

`clients9/01`

**Found by** an independent tester (a model) of the clients.

**How it showed.** 290 K that netCDF4 had unpacked, in a `DataArray` with the file's attributes, arrived as 276.05 K.

**Cause.** Any array with a `scale_factor` or `add_offset` was decoded.

**Fix.** Floats with those attributes are refused, unless xarray's `encoding` says that the file stores that very type. They are not simply taken as they are, since
`raw.where(...)` also gives floats, which are still packed.

**Cost.** A program that puts such packed floats must call `xarray.decode_cf`. Floats of a file that are scaled in place, with attributes and encoding kept, still look packed.

**Test.** `test_values_are_unpacked_only_as_their_file_has_them`.
