"""A rank's private memory beyond numpy and its own arrays, when it is a program of its own.

The ranks of the other benchmarks are forked: they share what was imported, and copy pages of their
parent that are not Gridlink's. At 896 ranks this takes about 30 GB.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.exchange import run_file
from benchmarks.workload import SIDES, Workload
from gridlink.apps.demo.scenario import STEP
from gridlink.config import runfile
from gridlink.launch import local
from gridlink.wire.folder import RunFolder

MODEL = Path(__file__).with_name("rank_memory_model.py")


def write_arrays(workload: Workload, scratch: Path) -> None:
    domains = workload.domains()
    for side, (name, domain) in enumerate(zip(SIDES, domains, strict=True)):
        lon, lat = domain.lattice.edges()
        mask = domain.exists(np.arange(np.prod(domain.lattice)).reshape(domain.lattice))
        cells = map(workload.split(side, domains), range(workload.ranks[side]))
        for key, array in ("lon", lon), ("lat", lat), ("mask", mask), *enumerate(cells):
            np.save(scratch / f"{name}-{key}", array)


def measure(workload: Workload, scratch: Path) -> dict[str, list[list[int]]]:
    """For each rank of each side: its bytes after the import, and after the last step."""
    write_arrays(workload, scratch)
    folder, each = RunFolder(scratch / "run"), workload.ranks_per_machine
    machines = [-(-ranks // each) for ranks in workload.ranks]
    environment = os.environ | local.ONE_THREAD | {"GRIDLINK_RUN": str(folder.path)}
    ranks: list[tuple[str, subprocess.Popen[bytes]]] = []
    found: dict[str, list[list[int]]] = {name: [] for name in SIDES}
    try:
        local.up(runfile.parse(run_file(workload)), folder, sum(machines), simulate_machines=True)
        brokers = folder.manifest().local
        for side, name in enumerate(SIDES):
            for rank in range(workload.ranks[side]):
                numbers = map(str, (rank, workload.fields, workload.steps, STEP))
                process = subprocess.Popen(
                    [sys.executable, MODEL, name, *numbers],
                    cwd=scratch,
                    env=environment
                    | {"GRIDLINK_BROKER": brokers[side * machines[0] + rank // each]},
                    stdout=subprocess.PIPE,
                )
                ranks.append((name, process))
        for name, process in ranks:
            found[name].append([*map(int, process.communicate()[0].split())])
            if process.returncode:
                sys.exit("FAILED: a rank crashed")
    finally:
        for _, process in ranks:
            process.kill()
        local.down(folder)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.rank_memory", description=__doc__)
    Workload.add_options(parser)
    workload = Workload.chosen(parser.parse_args())
    workload.require_plain(parser, "land", "delivery", "tls")
    with tempfile.TemporaryDirectory(prefix="gridlink-bench-") as scratch:
        for name, sizes in measure(workload, Path(scratch)).items():
            imported, total = np.transpose(sizes) / 1e6
            print(
                f"{name}: {np.median(total):.2f} MB in the median rank and {total.max():.2f} in "
                f"the largest; importing takes {np.median(imported):.2f}"
            )


if __name__ == "__main__":
    main()
