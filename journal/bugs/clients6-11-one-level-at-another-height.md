# A file on one level was put at another height

`clients6/11`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Wind at 100 m was put for a field at 10 m.

**Cause.** Dimensions of length 1 were dropped before the levels were compared.

**Fix.** A vertical coordinate with one value, as a dimension or a scalar, must be within 2% of the run file's.

**Cost.** None.

**Test.** `test_a_single_level_is_compared_too`.

**Later.** The fix of images' `height` dimension took that name's role away, and this test failed. A `height` of one value is a level again.
