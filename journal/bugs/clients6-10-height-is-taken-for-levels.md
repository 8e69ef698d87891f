# An image's height was taken for levels

`clients6/10`

**Found by** an independent tester (a model) of the clients.

**How it showed.** An xarray field of `(band, height, width)` had its levels and rows swapped on a rank with as many rows as levels.

**Cause.** The name `height` counted as that of levels.

**Fix.** It says nothing now. The other dimensions' names or its own `axis` or `positive` decide, and else the put is refused where sizes are equal.

**Cost.** `(height, a, b)` with two equal sizes must be renamed.

**Test.** `test_the_height_of_an_image_is_not_taken_for_levels`.
