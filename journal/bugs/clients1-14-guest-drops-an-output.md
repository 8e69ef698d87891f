# A guest left out one of two outputs with like names

`clients1/14`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Of `ocean.ice_flux` and `ocean_ice.flux` only the second was archived.

**Cause.** Both became the input `ocean_ice_flux`.

**Fix.** Such names get two underscores for the dot. If they are still alike, the guest is refused.

**Cost.** None.

**Test.** `tests/apps/test_archive_names.py`.
