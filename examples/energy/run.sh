#!/usr/bin/env bash
# Couples a slab ocean with an energy-balance atmosphere for 30 days, twice. The second time, an
# ocean rank and a broker are killed. The energy budget must close, with the same bits both times.
source "$(dirname "$0")/../scratch.sh"

for model in ocean atmosphere; do
    mpif90 -O2 -o $model "$here/planet.f90" "$here/$model.f90" $(gridlink config --cflags --libs)
done

kill_the_atmospheres_broker() {
    local pid
    pid=$(gridlink status --dir "$GRIDLINK_RUN" --json | python3 -c '
import json, sys
status = json.load(sys.stdin)
holder = next(r for r in status["ranks"] if r["component"] == "atmosphere")["holders"][0]
print(next(b["pid"] for b in status["brokers"] if b["name"] == holder))')
    kill -9 "$pid"
    echo "killed a broker that holds the atmosphere's fluxes"
}

couple() {
    echo "== $1"
    export GRIDLINK_RUN=$scratch/$1
    gridlink up "$here/run.toml" --dir "$GRIDLINK_RUN"
    TMPDIR=$PWD/atmosphere.tmp mpirun -n 2 ./atmosphere >"$1.atmosphere" &
    if [[ $1 == stormy ]]; then
        TMPDIR=$PWD/ocean.tmp mpirun -n 3 ./ocean crash 2>&1 | grep "signal 9" || true
        kill_the_atmospheres_broker
    fi
    TMPDIR=$PWD/ocean.tmp mpirun -n 3 ./ocean >"$1.ocean"
    wait $!
    gridlink down --dir "$GRIDLINK_RUN"

    cat "$1.ocean" "$1.atmosphere"
    grep -h " J$" "$1.ocean" "$1.atmosphere" >"$1.budget"
    awk '{ joules[$1] = $2 }
         END {
             error = (joules["ocean_gained"] + joules["air_gained"]) / joules["radiation_brought"] - 1
             printf "relative error of the budget: %.1e\n", error
             exit !(NR == 3 && error > -1e-11 && error < 1e-11)
         }' "$1.budget"
}

couple calm
couple stormy
grep -q "restarting from day 10" stormy.ocean
cmp calm.budget stormy.budget
echo "The budget closes, and the failures changed no bit of it."
