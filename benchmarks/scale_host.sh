#!/bin/bash
# One host's part of `benchmarks.scale`, with its logs put where they can be fetched.
#
#     scale_host.sh build
#     scale_host.sh run HOSTS INDEX DATA LOGS NAME [OPTIONS of `benchmarks.scale demo`]
#
# `build` compiles this checkout in place, with the packages of .venv. `run` needs DATA/token. It
# leaves LOGS/NAME.out, and when it has ended, LOGS/NAME.tar.xz and its exit status in LOGS/NAME.rc.
set -eu
cd "$(dirname "$0")/.."
export PATH=$PWD/.venv/bin:$PATH:$PWD/.tools/bin OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1

if [ "$1" = build ]; then
    python setup.py -q build_ext --inplace --force
    exec python -m compileall -q src benchmarks
fi

hosts=$2 index=$3 data=$4 logs=$5 name=$6
shift 6
status=0
python -m benchmarks.scale "$hosts" --machine "$index" --patience "${PATIENCE:-300}" \
    demo --dir "$data/$name" --token-file "$data/token" "$@" > "$logs/$name.out" 2>&1 || status=$?
(cd "$data" && tar -cJf "$logs/$name.tar.xz" "$name"/*/logs) || true
echo $status > "$logs/$name.rc"
