#!/bin/bash
#SBATCH --job-name=coupled
#SBATCH --nodes=5
#SBATCH --ntasks-per-node=4
#SBATCH --time=04:00:00
#SBATCH --no-kill --requeue --open-mode=append

trap : USR1 USR2 # these are for the models, but `scancel --full` sends them here too

again=() # only the first job changes the cells or masks
for word; do [[ $word =~ ^--re(decompose|mask)$ ]] || again+=("$word"); done

gridlink run "$1" --dir "$2" --spares 1 "${@:3}"
status=$?

if [ $status = 75 ]; then # stopped in good order: the next job resumes
    exec sbatch --dependency="afterok:$SLURM_JOB_ID" "$0" "${again[@]}"
fi
exit $status
