# Sourced by the MPI examples: works in a temporary folder, and leaves nothing running.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
cd "$scratch"

finish() {
    kill $(jobs -p) 2>/dev/null || true
    wait
    if [[ -e ${GRIDLINK_RUN:-}/run.json ]]; then gridlink down --dir "$GRIDLINK_RUN" >/dev/null; fi
    rm -rf "$scratch"
}
export GRIDLINK_RUN=$scratch/run
trap finish EXIT

# Open MPI: allow more ranks than cores. Each mpirun also gets a TMPDIR of its own, since two that
# start together race for one.
export OMPI_MCA_rmaps_base_oversubscribe=1 PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe
export OMPI_MCA_hwloc_base_binding_policy=none PRTE_MCA_hwloc_default_binding_policy=none
mkdir ocean.tmp atmosphere.tmp
