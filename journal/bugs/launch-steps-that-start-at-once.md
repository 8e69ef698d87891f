# Two steps that started at once could crash a node's slurmd

**Found by** a run of the project's own Slurm tests, once.

**How it showed.** Just as a job's components started, one node's `slurmd` aborted with "double free or corruption". The
job lost that node, and left the run to the next.

**Cause.** A race in Slurm 22.05.8 between two launches on one node. Gridlink started all components' steps together.
In jobs of six `srun true` at once on three nodes, a `slurmd` died after 1, 3, 17 and 43 jobs. Leaving out the GPUs, or
setting `disable_send_gids`, did not help: those are the tries of 1 and 43. With 0.1 s between the steps,
none died in 73 jobs.

**Fix.** The steps start 0.25 s apart. That makes the race unlikely, and cannot rule it out.

**Cost.** 0.25 s for each component after the first.

**Test.** None, since nothing can force the moment inside `slurmd`.
