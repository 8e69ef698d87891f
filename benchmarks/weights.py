"""The weights' accuracy and speed, beside CDO's and ESMF's. docs/weights.md has the results.

python -m benchmarks.weights speed [--cdo PATH] [--cores 1 16] [--large]
python -m benchmarks.weights agreement [--cdo PATH]
python -m benchmarks.weights interpolation [--cdo PATH] [--esmf PATH] [--cores 1 16]
python -m benchmarks.weights conservation
python -m benchmarks.weights orders

Each prints a table, and exits non-zero if a target is missed.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import product
from pathlib import Path

import netCDF4
import numpy as np

from gridlink.grids.grid import Grid
from gridlink.regrid.mapfile import read_rows
from gridlink.regrid.weights import weights
from tests.support.grids import shapes
from tests.support.grids.shapes import REAL_GRIDS

GRIDLINK = Path(sys.executable).with_name("gridlink")

PAIRS = [
    ("cf_mom6_tripolar_half_degree_areacello.nc", "cf_icon_esm_lr_tas.nc"),
    ("cf_nemo_1deg_tripolar_tos.nc", "cf_gaussian_t63_awi_esm_tas.nc"),
    ("scrip_pop43_displaced_pole_radians.nc", "cf_cam_fv_4x5_no_bounds.nc"),
    ("scrip_cubed_sphere_ne30pg2.nc", "mpas_qu240_ocean_mesh.nc"),
    ("ugrid_fesom_pi_ocean.nc", "fms_c48_mosaic"),
    ("landsea_mask_1deg.nc", "scrip_antarctic_stereographic.nc"),
    ("cf_gaussian_t63_awi_esm_tas.nc", "landsea_mask_1deg.nc"),
]


def run(*command):
    start = time.perf_counter()
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{' '.join(map(str, command))} failed:\n{done.stderr}")
    return time.perf_counter() - start


def cdo_command(options, source, target, cores=1, operator="gencon"):
    """CDO takes its source grid from a field, which is made here and not timed."""
    field = source.with_suffix(".field.nc")
    if not field.exists():
        run(options.cdo, "-s", "-f", "nc2", f"const,1,{source}", field)
    return options.cdo, "-s", "-f", "nc2", "-P", cores, f"{operator},{target}", field


def speed(options, folder):
    """Whole commands on the same grids, taken in turn, after one untimed run of each."""
    rows = (2277, 569) if options.large else (720, 180)
    kinds = [("regular", "regular"), ("rotated", "regular"), ("rotated", "polygons")]
    makers = {
        "regular": shapes.regular,
        "rotated": shapes.rotated,
        "polygons": lambda rows: shapes.rotated(rows, (0, 0)),
    }
    print("source, target, cores: median (range) seconds for Gridlink, for CDO; ratio")
    for kind in kinds[1:2] if options.large else kinds:
        files = [folder / f"{k}{n}.nc" for k, n in zip(kind, rows, strict=True)]
        for file, k, n in zip(files, kind, rows, strict=True):
            if not file.exists():
                shapes.save(makers[k](n), file)
        for cores in options.cores:
            ours = GRIDLINK, "weights", *files, "--cores", cores, "-o"
            commands, times = (ours, cdo_command(options, *files, cores)), ([], [])
            for _ in range(1 + options.repeats):
                for command, taken in zip(commands, times, strict=True):
                    taken.append(run(*command, folder / "map.nc"))
                    (folder / "map.nc").unlink()
            medians = [statistics.median(taken[1:]) for taken in times]
            cells = [
                f"{m:.2f} ({min(t[1:]):.2f}-{max(t[1:]):.2f})"
                for m, t in zip(medians, times, strict=True)
            ]
            ratio = medians[1] / medians[0]
            print(f"{files[0].stem}, {files[1].stem}, {cores}: {', '.join(cells)}; {ratio:.1f}")
            yield ratio >= 2


def _plain(name):
    """Only the cells that count, since CDO allows no repeats, and takes masks from fields."""
    grid = Grid.from_file(REAL_GRIDS / name)
    if grid.is_rectilinear:
        return Grid.rectilinear(grid.lon, grid.lat)
    cells = grid.cells().counted()
    return Grid.polygons(cells.lon, cells.lat)


def agreement(options, folder):
    print("source, target: weights of Gridlink, of the other; greatest difference")
    os.environ["CDO_REMAP_NORM"] = "destarea"
    path = REAL_GRIDS / "weights_tempest_cs20_to_triangles.nc"
    cases = [("TempestRemap", path, [Grid.from_file(path, grid=g) for g in ("source", "target")])]
    for number, names in enumerate(PAIRS):
        grids = [_plain(name) for name in names]
        files = [shapes.save(grid, folder / f"{number}-{k}.nc") for k, grid in enumerate(grids)]
        run(*cdo_command(options, *files), folder / f"{number}.nc")
        cases.append((", ".join(names), folder / f"{number}.nc", grids))
    for title, path, grids in cases:
        source, target = (grid.cells() for grid in grids)
        ours, theirs = weights("conservative", source, target), read_rows(path, source, target)
        difference = shapes.greatest_difference(ours, theirs)
        print(f"{title}: {len(ours.weights)}, {len(theirs.weights)}; {difference:.1e}")
        yield difference < 1e-10


def _errors(path, source, target):
    """Of a smooth field at the centres, by a map as it is written. NaN where it has no row."""
    given, wanted = (shapes.smooth(grid.cells().points()) for grid in (source, target))
    with netCDF4.Dataset(path) as file:
        names = "S row col" if "S" in file.variables else "remap_matrix dst_address src_address"
        shares, row, column = (np.ravel(file[name][:]) for name in names.split())
    found = np.bincount(row - 1, shares * given[column - 1], target.size)
    return np.where(np.bincount(row - 1, minlength=target.size), abs(found - wanted), np.nan)


def _peer(options, method, source, target, cores):
    if method != "patch":  # Neither peer writes a Gaussian map.
        return cdo_command(options, source, target, cores, "gendis")
    ranks = (options.mpiexec, "-n", cores) if cores > 1 else ()
    flags = "-m patch --ignore_unmapped --ignore_degenerate --no_log --64bit_offset -w"
    return *ranks, options.esmf, "-s", source, "-d", target, *flags.split()


def interpolation(options, folder):
    """`patch` beside ESMF's, and the others beside CDO's. Whole commands are timed, in turns."""
    print("method, cores: Gridlink's and the peer's mean error, worst error, median seconds; ratio")
    pairs = {", ".join(names): [*map(_plain, names)] for names in PAIRS if REAL_GRIDS.is_dir()}
    pairs["1°, rotated 1440×720"] = [shapes.regular(180), shapes.rotated(720)]
    pairs["rotated 1440×720, 1°"] = pairs["1°, rotated 1440×720"][::-1]
    maps = folder / "ours.nc", folder / "theirs.nc"
    for number, (title, grids) in enumerate(pairs.items()):
        print(title)
        files = [shapes.save(grid, folder / f"{number}-{k}.nc") for k, grid in enumerate(grids)]
        for method, cores in product(options.methods, options.cores):
            ours = GRIDLINK, "weights", *files, "--method", method, "--cores", cores, "-o"
            commands, times = (ours, _peer(options, method, *files, cores)), ([], [])
            for _ in range(options.repeats):
                for command, path, taken in zip(commands, maps, times, strict=True):
                    path.unlink(missing_ok=True)
                    taken.append(run(*command, path))
            errors = np.array([_errors(path, *grids) for path in maps])
            errors, seconds = errors[:, ~np.isnan(errors).any(axis=0)], np.median(times, axis=1)
            print(
                f"  {method}, {cores}:",
                *(f"{each:.1e}" for each in (*errors.mean(axis=1), *errors.max(axis=1))),
                f"{seconds[0]:.2f} {seconds[1]:.2f}; {seconds[1] / seconds[0]:.1f}",
                flush=True,
            )
            yield seconds[1] >= 2 * seconds[0] and errors[0].mean() < 1.1 * errors[1].mean()


def conservation(options, folder):
    print("grid: relative error of the worst cell, of the total; to 1°, then to a cubed sphere")
    for name, choice in shapes.real_grids():
        grid, errors = Grid.from_file(REAL_GRIDS / name, **choice), []
        counted = grid.cells().counted()
        for other in (shapes.regular(180), shapes.cube(48)):
            rows = weights("conservative", grid.cells(), other.cells())
            found, area = shapes.delivered(rows, grid, other)[counted.index], counted.area()
            errors += [np.abs(found / area - 1).max(), abs(found.sum() / area.sum() - 1)]
        print(name, *choice.values(), *(f"{error:.0e}" for error in errors))
        yield max(errors[1::2]) < 1e-12


def orders(options, folder):
    print("pair, method: mean error at three resolutions; order between the last two")
    pairs = {
        "regular to cube": (lambda n: shapes.regular(2 * n), lambda n: shapes.cube(3 * n)),
        "cube to regular": (shapes.cube, lambda n: shapes.regular(5 * n)),
        "Voronoi to cube": (lambda n: shapes.voronoi(6 * n * n), lambda n: shapes.cube(3 * n)),
    }
    expected = {"conservative": 1, "conservative2": 2, "bilinear": 2, "nearest": 1}
    for title, (source, target) in list(pairs.items())[: options.pairs]:
        grids = [(source(n), target(n)) for n in (15, 30, 60)]
        for method, wanted in expected.items():
            errors = [shapes.mean_error(method, *pair) for pair in grids]
            order = np.log2(errors[1] / errors[2])
            print(f"{title}, {method}:", *(f"{error:.1e}" for error in errors), f"{order:.2f}")
            yield order > wanted - 0.1


def main():
    each = speed, agreement, interpolation, conservation, orders
    studies = {study.__name__: study for study in each}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("study", choices=studies)
    parser.add_argument("--cdo", default="cdo")
    parser.add_argument("--esmf", default="ESMF_RegridWeightGen")
    parser.add_argument("--mpiexec", default="mpiexec", help="of ESMF's MPI")
    methods = ["patch", "distance", "gaussian"]
    parser.add_argument("--methods", nargs="+", choices=methods, default=methods)
    parser.add_argument("--cores", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--large", action="store_true", help="ten times the cells in both grids")
    parser.add_argument("--pairs", type=int, help="of grids in `orders`; by default all three")
    options = parser.parse_args()
    if options.study in ("agreement", "conservation") and not REAL_GRIDS.is_dir():
        sys.exit(f"This study needs the real grid files in {REAL_GRIDS}.")
    with tempfile.TemporaryDirectory() as folder:
        os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # an installed package is compiled
        os.environ["PYTHONPYCACHEPREFIX"] = folder
        met = list(studies[options.study](options, Path(folder)))
    sys.exit(0 if all(met) else f"{met.count(False)} of {len(met)} targets missed")


if __name__ == "__main__":
    main()
