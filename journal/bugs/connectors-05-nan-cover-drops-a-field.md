# A replay left out a field if one cell's cover was NaN

`connectors/05`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The replayed frame lacked the field, with no error.

**Cause.** A field that a later edit added is stored with NaN fractions, and any NaN fraction was taken for that mark.

**Fix.** The mark is that every cell is masked and has a NaN fraction. A NaN in the data is not masked. Old recordings
replay rightly too.

**Cost.** None.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_field_whose_cover_is_nan_is_replayed`.
