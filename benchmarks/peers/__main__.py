"""A peer's exchange time, on the same fields and by the same measure as Gridlink's.

Run benchmarks/peers/install.sh first. MPI runs in a network namespace that has only loopback.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.result import Result
from benchmarks.workload import WARM_UP, Workload
from gridlink.apps.demo import lattice, synthetic
from gridlink.apps.demo.world import everywhere

_ON_LOOPBACK = """
    set -e
    ip link set lo up
    echo 1024 65535 >/proc/sys/net/ipv4/ip_local_port_range
    echo reno >/proc/sys/net/ipv4/tcp_congestion_control
    echo 0 >/proc/sys/net/ipv4/tcp_slow_start_after_idle
    exec "$@"
"""
"""Sets up the namespace. Its congestion control is the one that Gridlink picks for its sockets."""


def write_workload(workload: Workload, folder: Path) -> None:
    """The MPI ranks have no Gridlink, so their blocks, fields and answers go to them as arrays."""
    domains = workload.domains()
    steps = (synthetic.coefficients(range(n, n + 1)) for n in range(WARM_UP + workload.steps))
    np.save(folder / "coefficients", [[*factors, offset] for factors, offset in steps])
    for side, (domain, source) in enumerate(zip(domains, domains[::-1], strict=True)):
        rows, columns = domain.lattice
        cells = np.arange(rows * columns).reshape(rows, columns)
        answer = domain.regridded({}, cells, source, everywhere)
        owned = list(map(workload.split(side, domains), range(workload.ranks[side])))
        if not all(block.size for block in owned):
            sys.exit("The peers need a cell for every rank: give fewer ranks.")
        arrays = {
            "patterns": domain.patterns(cells),
            "answers": answer.patterns,
            "scales": np.array(list(workload.scales(side).values())),
            "blocks": np.array([np.divmod(block.flat[[0, -1]], columns) for block in owned]),
        }
        for axis, name in enumerate(("row", "column")):
            sizes = domain.lattice[axis], source.lattice[axis]
            arrays[f"{name}_sources"], arrays[f"{name}_shares"] = lattice.shares(*sizes, axis == 0)
        for name, array in arrays.items():
            np.save(folder / f"{name}{side}", array)


def build_preload(folder: Path) -> Path:
    source, library = Path(__file__).with_name("many_sockets.c"), folder / "many_sockets.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


def measure(peer: str, workload: Workload, net: str, mapping: str) -> Result:
    prefix = Path(os.environ.get("PEERS") or Path.home() / ".cache/gridlink-peers") / "envs/ompi"
    if not prefix.exists():
        sys.exit(f"{prefix} does not exist. Run benchmarks/peers/install.sh.")
    ranks = sum(workload.ranks)
    crowded = ranks > len(os.sched_getaffinity(0))
    tuning = {
        "pml": "ob1",
        "osc": "^ucx",
        "coll": "^ucc,hcoll",
        "btl": "self,tcp" if net == "tcp" else "self,sm",
        "btl_tcp_if_include": "lo",
        "mpi_yield_when_idle": str(int(crowded)),
    }
    with tempfile.TemporaryDirectory(prefix="gridlink-peer-") as folder:
        write_workload(workload, Path(folder))
        environment = os.environ | {f"OMPI_MCA_{name}": value for name, value in tuning.items()}
        environment |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "TMPDIR": folder}
        environment |= {"LD_LIBRARY_PATH": str(prefix / "lib"), "MPI4PY_RC_THREAD_LEVEL": "single"}
        command = ["unshare", "--net", "--map-root-user", "sh", "-c", _ON_LOOPBACK, "sh"]
        command += [str(prefix / "bin/mpirun"), "--allow-run-as-root", "--oversubscribe"]
        command += ["--bind-to", "none" if crowded else "core", "-n", str(ranks)]
        command += ["-x", f"LD_PRELOAD={build_preload(Path(folder))}"]
        command += [str(prefix / "bin/python"), str(Path(__file__).with_name("mpi_rank.py"))]
        job = subprocess.run(
            [*command, peer, mapping], env=environment, cwd=folder, stdin=subprocess.DEVNULL
        )
        if job.returncode:
            sys.exit(f"FAILED: mpirun exited with {job.returncode}")
        with np.load(Path(folder) / "result.npz") as result:
            return Result.of(f"{peer}/{net}", workload, result["spans"], int(result["wrong"].sum()))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.peers", description=__doc__)
    parser.add_argument("peer", choices=["yac", "root"], help="root: gather, regrid, scatter")
    Workload.add_options(parser)
    parser.add_argument("--net", default="tcp", choices=["tcp", "shm"])
    parser.add_argument(
        "--mapping",
        default="st",
        choices=["ss", "st", "ts", "tt"],
        help="where YAC regrids from the ocean and from the atmosphere: source or target",
    )
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    workload = Workload.chosen(options)
    workload.require_plain(parser)
    if workload.layout == "dense":
        parser.error("the peers take blocks or strips")
    measure(options.peer, workload, options.net, options.mapping).show(options.json)


if __name__ == "__main__":
    main()
