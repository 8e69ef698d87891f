# A restart file went to another model's folder

`psmile/02`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** With a folder for each model, every job of a chain began from the first job's field.

**Cause.** Ranks read in their own folders, but only a file's name was staged, and the first rank published it in its
own.

**Fix.** The whole path is staged. A model's folder is where it calls `oasis_enddef`. Its grids go there, and a map is
sought in the folder of the side that applies it. Refusing such jobs was simpler, but OASIS runs them.

**Cost.** None. A `chdir` after `oasis_enddef` still moves no file.

**Test.** `test_each_model_may_have_a_folder_of_its_own`, in `tests/oasis/test_habits_of_models.py`. It passes under
OASIS3-MCT 5.2 too.
