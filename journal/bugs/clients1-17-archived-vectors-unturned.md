# Archived vectors came back unturned

`clients1/17`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A current to the north, archived along turned axes, was put to the east.

**Cause.** The angle that the variables name was never read.

**Fix.** It gives the grid's axes, unless the run file names an angle variable or the vector says that it is eastward.

**Cost.** A run begun with the wrong axes is refused at its next join, since its grid differs.

**Test.** tests/bindings/test_forcing_labels.py.
