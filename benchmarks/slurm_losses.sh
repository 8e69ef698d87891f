#!/bin/bash
# Runs examples/slurm as printed on a real Slurm of six nodes, unbroken and then once for each of
# the job's five nodes, which is killed at day 10. Prints each stall, and compares the bits:
#
#     slurm_losses.sh FOLDER [NODE...]
#
# It uses the gridlink and the MPI on PATH. It needs root for the cluster, and the job is nobody's,
# so nobody must be able to read them and FOLDER. Slurm is left to notice each loss by itself.
set -euo pipefail
top=$(cd "$(dirname "$0")/.." && pwd)

as_nobody() { HOME=$PWD setpriv --reuid=65534 --regid=65534 --clear-groups "$@"; }

saved() { [ "$(ls {ocean,atmosphere}.day$1.rank* 2>/dev/null | wc -l)" = 5 ]; }

one_job() {
    as_nobody sbatch chain.sbatch run.toml run >/dev/null
    until saved 10; do sleep 0.01; done
    local began=$EPOCHREALTIME
    if [ "$1" != none ]; then
        ip -n "$1" link set eth0 down
        ip -n "$1" link set ib0 down
        kill -KILL $(ip netns pids "$1") 2>/dev/null || true
    fi
    until saved 15; do sleep 0.01; done
    awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $began }" >seconds
    while squeue --noheader --states=running,pending | grep -q .; do sleep 0.2; done
}

if [ "$1" = --inside ]; then
    one_job "$2"
    exit
fi
mkdir -p "$1" && cd "$1" && chown 65534 .
cp "$top"/examples/energy/*.f90 .
for model in ocean atmosphere; do
    as_nobody mpif90 -O2 -o $model planet.f90 $model.f90 $(as_nobody gridlink config --cflags --libs)
done
shift
(($#)) || set -- node{1..5}
for node in none "$@"; do
    rm -rf $node && mkdir $node && chown 65534 $node
    cp ocean atmosphere "$top"/examples/slurm/* $node
    (
        cd $node
        NODES=6 "$top/tests/support/slurm/slurm_cluster.sh" "$PWD/slurm" "$top/benchmarks/slurm_losses.sh" --inside $node
        grep -q "All components finished" slurm-1.out
        { sha256sum ./*.day25.*; grep -h " J$" slurm-1.out | sort -u; } >bits
        cmp bits ../none/bits
        echo "$node lost: the same bits, and $(cat seconds) s from day 10 to day 15"
    )
done
