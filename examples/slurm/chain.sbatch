#!/bin/bash
#SBATCH --job-name=coupled
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=128
#SBATCH --time=04:00:00
#
# A coupled run as a chain of jobs, each of which submits the next until the models finish:
#
#     sbatch chain.sbatch RUN.toml DIR [options of `gridlink run`]
#
# Edit the lines above, since options on sbatch's command line reach only the first job. Ask for at
# least as many tasks as the run has ranks, and where cores have several threads, one more core a
# node for each component. DIR must be on a file system that all nodes share.

gridlink run "$1" --dir "$2" "${@:3}"
status=$?

if [ $status = 75 ]; then # stopped in good order near the time limit, or after losing a node
    exec sbatch --dependency="afterok:$SLURM_JOB_ID" "$0" "$@"
fi
exit $status
