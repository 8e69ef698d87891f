# outside/06: mpirun was sent to a folder that another user could make first

**Found by** an independent tester (a model) of the guards, in 0.6.0.

**How it showed.** With a link planted in `$TMPDIR/gridlink-UID-ocean`, Open MPI's clean-up deleted a restart file, and
the run gave 0.

**Cause.** The name could be foreseen, and the folder was neither made nor checked.

**Fix.** Each start of a launcher gets a folder from `mkdtemp`, which is removed with it. On other nodes Open MPI makes
a folder of that random name itself, moments later.

**Cost.** A supervisor that is killed leaves its folders in TMPDIR.

**Test.** `tests/runs/test_other_users.py::test_a_launcher_s_temporary_folder_is_new_private_and_removed`.
