# Heterogeneous Slurm jobs

**Problem.** Only a job's first group had brokers and ranks, so a CPU ocean could not be coupled to a GPU atmosphere. All trials were on
Slurm 22.05.

| Tried | Result |
| --- | --- |
| Give a command the group's own `SLURM_JOB_ID` | srun refuses: "Job not heterogeneous job leader" |
| A variable in place of `--het-group` | srun has none |
| A script named `srun`, first on the command's `PATH`, that adds the option | Chosen. It also reaches the srun that `mpirun` or a script calls. One that the command names by its path is given the option in the text |
| One step over all groups, for the brokers | Chosen. Tasks and nodes are numbered across the groups, and the step outlives a lost node |
| The same for the network's survey | srun gave its input to one group only. So the first node now has its own step, and the others get what to dial as an argument |

Ranks never leave their group, since their program may need its kind of node. So spares are counted for each group.
