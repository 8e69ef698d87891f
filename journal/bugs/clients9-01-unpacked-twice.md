# An xarray put was unpacked a second time

`clients9/01`, `clients9/14`

**Found by** an independent tester (a model) of the clients.

**How it showed.** 290 K that netCDF4 had unpacked, in a `DataArray` with the file's attributes, arrived as 276.05 K.

**Cause.** Any array with a `scale_factor` or `add_offset` was decoded.

**Fix.** Floats with those attributes are refused. They are not simply taken as they are, since
`raw.where(...)` also gives floats, which are still packed.

**Cost.** A program that puts such packed floats must call `xarray.decode_cf`. That includes floats straight from `mask_and_scale=False`, which 0.4.0 took rightly.

**A wrong guess.** At first floats passed if xarray's `encoding` had their type. The same tester showed that `+=` keeps that (`clients9/14`).

**Test.** `test_only_integers_are_taken_for_packed`.
