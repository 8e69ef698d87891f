# TempestRemap's bilinear maps were taken to conserve

`reports/11`

**Found by** an independent tester (a model) of other couplers' bug reports.

**How it showed.** An extensive field of 1000 arrived as 750.

**Cause.** A map was judged by `map_method` alone, which TempestRemap does not write.

**Fix.** Its `method` and ESMF's attribute are read too. A map that does not call itself conservative is refused for a
total if it delivers any source cell more than 1.001 times, by its own areas or corners. All of the map is judged, so
every shard agrees. One with neither is refused.

**Cost.** One more pass over such a map. One that delivers too little of some cells and too much of none still passes,
since a coast does the same.

**Test.** `tests/plan/test_maps_keep_their_word.py`.

**Later.** Too little is refused too, unless the map masks that source. A map with a coast must say `map_method`. The test for second order
still looks only for too much: otherwise an unlabelled second-order map with a coast would pass for a patch map.
