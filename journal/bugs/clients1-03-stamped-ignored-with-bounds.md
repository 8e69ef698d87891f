# `--stamped` was ignored for records with bounds

`clients1/03`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Daily means with bounds and no `cell_methods` came half a day late.

**Cause.** The option applied only to records with no bounds.

**Fix.** It says that silent records are means, and they stand at the middle of their bounds. Without it they stay at
their stamps, by CF's default.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_dates.py.
