# oasis/01: a model fails after `MPI_Finalize`, and the restart files are new

Open. Under a plain `mpirun`, the files are replaced in `MPI_Finalize`, the last moment at which the ranks can meet. A model
that then crashes, or exits with an error, fails the job. A rerun begins silently from the end's fields, as under OASIS.
A model that has no lagged put, and gives up half way by `MPI_Finalize`, does the same: it looks like one that ends early on purpose.

No rank learns the others' exit statuses. `gridlink run` does, and is not affected. The old files are in the run's `replaced/`.
