# A run of 0.4.0 could not take the brackets that its error advised

`stored-units`

**Found by** a check of upgrades, by a developer (a model).

**How it showed.** The run file was refused for converting `kg/m2s`. With `kg/(m2 s)`, the edit was refused.

**Cause.** An edit could not change an output's units, not even their spelling.

**Fix.** It may, to the same unit or to the other reading of an unclear one. The saved numbers are what the model put, so
only their label changes. Reads still to be made get the factor that the brackets give, and so do an archiver's.

**Cost.** None. A rank that had made a read under 0.4.0 keeps what it got.

**Test.** tests/config/test_units_of_a_stored_run.py.
