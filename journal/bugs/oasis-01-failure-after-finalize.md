# oasis/01: a model fails after `MPI_Finalize`, and the restart files are new

Fixed. Under a plain `mpirun`, the files are replaced in `MPI_Finalize`, the last moment at which the ranks can meet. If a model
then crashed, or exited with an error, a rerun began silently from the end's fields, as under OASIS.

Now each rank reports its own exit. Unless all exit with 0, the next job refuses the new files, and names `gridlink oasis undo` and
`confirm`. [The library's journal](../oasis.md#a-failure-after-mpi_finalize) has the options. Tests: `tests/oasis/test_late_failures.py`.
