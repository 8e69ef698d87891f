# An eastward vector made an unnamed one eastward

`clients1/24`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A current along turned axes arrived unturned.

**Cause.** Any eastward component dropped the grid's angle.

**Fix.** A pair with no names lies along the axes. On a turned grid, mixing it with an eastward pair is refused.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_labels.py.
