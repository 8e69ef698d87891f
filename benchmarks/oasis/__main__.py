"""A step of two OASIS models, on Gridlink's library and, in turns, on another build of OASIS."""

import argparse
import itertools
import re
import shlex
import statistics
import subprocess
import tempfile
from pathlib import Path

import numpy as np

from gridlink import Grid
from gridlink.oasis import netcdf
from gridlink.oasis.install import install
from gridlink.oasis.planning.maps import Links, store_map
from gridlink.regrid.weights import weights

SIZES = {"O": (362, 292), "A": (192, 144)}
LIBRARIES = "-lpsmile.MPI1", "-lmct", "-lmpeu", "-lscrip"


def write_maps(folder, negative):
    cells = {
        side: Grid.rectilinear(np.linspace(0, 360, x + 1), np.linspace(-90, 90, y + 1)).cells()
        for side, (x, y) in SIZES.items()
    }
    for a, b in ("OA", "AO"):
        rows = weights("conservative", cells[a], cells[b])
        links = Links(rows.targets(), rows.sources, rows.weights[:, None])
        if negative:
            some = links.where(np.arange(0, len(links.targets), 100))
            far = (some.sources + 7) % len(cells[a])
            links = links.joined(Links(some.targets, far, np.full_like(some.weights, -1e-15)))
        with netcdf.dataset(folder / f"{a}{b}.nc", "w") as file:
            store_map(file, links, (len(cells[a]), len(cells[b])), "conservative")


def write_namcouple(folder, steps, grouped):
    lines = ["$NFIELDS", "20", "$RUNTIME", str(steps), "$NLOGPRT", "0 0", "$STRINGS"]
    for a, b in ("OA", "AO"):
        for group in [range(1, 11)] if grouped else [[n] for n in range(1, 11)]:
            names = (":".join(f"{stem}{n}" for n in group) for stem in (f"FROM_{a}", f"TO_{b}"))
            sizes = " ".join(map(str, SIZES[a] + SIZES[b]))
            lines += [f"{' '.join(names)} 1 1 1 none.nc EXPORTED", f"{sizes} grd{a} grd{b}"]
            lines += ["P 0 P 0", "MAPPING", f"{a}{b}.nc"]
    (folder / "namcouple").write_text("\n".join(lines) + "\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peer", type=Path, help="the other build's folder")
    parser.add_argument("--peer-libs", default="-lnetcdff -lnetcdf", help="what else it links")
    parser.add_argument("--ranks", type=int, nargs="+", default=[1, 12], help="on each side")
    parser.add_argument("--steps", type=int, default=110, help="ten of which warm up")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--negative", action="store_true", help="maps with negative weights")
    parser.add_argument("--mpirun", default="mpirun")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=".") as scratch:
        folder = Path(scratch).absolute()
        install(folder / "library", "cc", "mpif90")
        builds = {"Gridlink": (folder / "library", "")}
        if args.peer:
            builds["OASIS"] = args.peer, args.peer_libs
        for name, (prefix, more) in builds.items():
            flags = f"-I{prefix}/include", f"-L{prefix}/lib", *LIBRARIES, *shlex.split(more)
            source = Path(__file__).with_name("model.f90")
            subprocess.run(["mpif90", "-O3", "-o", folder / name, source, *flags], check=True)
        write_maps(folder, args.negative)
        for ranks, grouped in itertools.product(args.ranks, (False, True)):
            write_namcouple(folder, args.steps, grouped)
            times = {name: [] for name in builds}
            for _, name in itertools.product(range(args.repeats), builds):
                sides = " : ".join(f"-n {ranks} ./{name} {side} {args.steps}" for side in SIZES)
                said = subprocess.check_output(f"{args.mpirun} {sides}", shell=True, cwd=folder)
                times[name].append(float(re.search(rb"ms +(\S+)", said)[1]))
            figures = (
                f"{name} {statistics.median(each):.1f} ms ({min(each):.1f}-{max(each):.1f})"
                for name, each in times.items()
            )
            case = "one group" if grouped else "ten entries"
            print(f"{ranks} a side, {case}: {', '.join(figures)}", flush=True)


if __name__ == "__main__":
    main()
