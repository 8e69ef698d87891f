# Some names of a run's folder hung or crashed it

`outside/18`

**Found by** an independent tester (a model) of a run's surroundings.

**How it showed.** A path of over 512 bytes gave 180 s of silence, one in Latin-1 killed every broker, and a backslash
failed the archiver.

**Cause.** SQLite, JSON and netCDF cannot take them.

**Fix.** `launch/folder_name.py` refuses the first two before a start, and the third if an archiver would write there.

**Cost.** None.

**Test.** `test_a_folder_whose_name_cannot_work_is_refused`, in `tests/launch/test_odd_surroundings.py`.
