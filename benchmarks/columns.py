"""Other levels and stations, beside numpy doing the same, on a small grid and a large one.

levels, layers: three fields of 60 levels go to 8, as a broker does for one rank's piece.
locate: each station's cell is found, once in a run. mesh: the same grid as polygons, which
numpy still takes for a lattice.
step: a put and a get through brokers. Numpy's side gets the whole fields, and then does the work.
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from gridlink import Grid, join
from gridlink.apps.choices import regular_grid
from gridlink.config import runfile
from gridlink.config.coupling import couplings
from gridlink.grids.arrays import Floats, Ints
from gridlink.launch import local
from gridlink.plan.field_groups import field_groups
from gridlink.plan.pieces import PieceWriter
from gridlink.plan.registration import register
from gridlink.regrid import blocks
from gridlink.regrid.derivation import derive
from gridlink.regrid.weights import weights
from gridlink.wire.folder import RunFolder

SIZES = {"small": (20, 10, 10), "large": (480, 240, 100_000)}
"""Columns, rows and stations."""
LEVELS, NAMES = 60, "tuv"
WANTED = np.array([1000, 925, 850, 700, 500, 300, 200, 50.0])
BOUNDS = np.append(WANTED, 0)
READS = {
    "levels": f'levels = {{ values = {WANTED.tolist()}, along = "p" }}',
    "layers": f'levels = {{ bounds = {BOUNDS.tolist()}, along = "edge" }}',
}
Fields = dict[str, Floats]


def run_file() -> str:
    lines = ["[components.air]", "ranks = 1", "outputs.flat = { every = 1, fields = ['t'] }"]
    for output, along in ("levels", "p"), ("layers", "edge"):
        for name in output, f"whole_{output}":
            lines += [f"outputs.{name}.every = 1"]
            lines += [f"outputs.{name}.fields.{field}.levels = {LEVELS}" for field in NAMES]
            lines += [f"outputs.{name}.fields.{along}.levels = {LEVELS + (along == 'edge')}"]
    lines += ["outputs.whole_flat = { every = 1, fields = ['t'] }"]
    lines += ["[components.reader]", "ranks = 1", 'lost_reads = "accept"']
    for name, keys in READS.items():
        lines += [f'inputs.{name}.from = "air.{name}"']
        lines += [f"inputs.{name}.fields.{field} = {{ {keys} }}" for field in NAMES]
    lines += [f'inputs.whole_{name} = "air.whole_{name}"' for name in (*READS, "flat")]
    return "\n".join([*lines, 'inputs.flat = { from = "air.flat", grid = "stations" }'])


def atmosphere(grid: Grid) -> dict[str, Fields]:
    """By output, on levels that follow a rough terrain."""
    random = np.random.default_rng(0)
    surface = 1010 - 300 * random.random(grid.size) ** 8
    edge = np.linspace(0, 1, LEVELS + 1)[:, None] ** 0.7 * surface
    p = (edge[1:] + edge[:-1]) / 2
    fields = {name: 200 + p / 10 + random.random(p.shape) for name in NAMES}
    return {"levels": fields | {"p": p}, "layers": fields | {"edge": edge}, "flat": {"t": surface}}


def _bracket(heights: Floats, wanted: Floats) -> tuple[Callable[[Floats], Any], Floats]:
    """What picks a field's two values round each wanted height, and the upper one's weight."""
    above = np.array([(heights < level).sum(0) for level in wanted]).clip(1, len(heights) - 1)

    def ends(values: Floats) -> tuple[Floats, ...]:
        return tuple(np.take_along_axis(values, k, 0) for k in (above - 1, above))

    low, high = ends(heights)
    return ends, (wanted[:, None] - low) / (high - low)


def numpy_levels(fields: Fields) -> list[Floats]:
    """It checks no column, and takes no mask."""
    ends, weight = _bracket(fields["p"], WANTED)
    weight[(weight < 0) | (weight > 1)] = np.nan
    return [low + (high - low) * weight for low, high in (ends(fields[name]) for name in NAMES)]


@np.errstate(invalid="ignore")
def numpy_layers(fields: Fields) -> list[Floats]:
    """By differences of the running integral, which is the quickest way."""
    edge, found = fields["edge"], []
    (ends, weight), thickness = _bracket(edge, BOUNDS), np.diff(edge, axis=0)
    weight, total = weight.clip(0, 1), np.zeros_like(edge)
    filled = np.diff(BOUNDS[:, None].clip(edge[0], edge[-1]), axis=0)
    for name in NAMES:
        np.cumsum(fields[name] * thickness, 0, out=total[1:])
        low, high = ends(total)
        found.append(np.diff(low + (high - low) * weight, axis=0) / filled)
    return found


def numpy_cells(grid: Grid, lon: Floats, lat: Floats) -> Ints:
    row, column = np.searchsorted(grid.lat, lat) - 1, np.searchsorted(grid.lon, lon % 360) - 1
    return row * grid.shape[1] + column


def compare(label: str, ours: Callable[[], Any], numpys: Callable[[], Any], repeats: int) -> None:
    """Time both in turns. `ours` may return a function that unpacks its result, untimed."""
    seconds = np.zeros((repeats + 1, 2))
    for row in seconds:
        results = []
        for side, work in enumerate((ours, numpys)):
            began = time.perf_counter()
            results.append(work())
            row[side] = time.perf_counter() - began
        found = results[0]() if callable(results[0]) else results[0]
        np.testing.assert_allclose(np.ravel(found), np.ravel(results[1]), rtol=1e-9)
    own, other = 1e3 * np.median(seconds[1:], axis=0)
    print(f"{label:<20}{own:10.3f} ms, numpy {other:9.3f} ms, ratio {own / other:.2f}", flush=True)


def _unpacked(block: blocks.Buffer) -> list[Floats]:
    planes = blocks.columns(block)
    planes = planes if len(planes) == len(NAMES) * len(WANTED) else _without_shares(planes)
    return [
        values if valid is None else np.where(valid, values, np.nan) for values, valid in planes
    ]


def _without_shares(planes: list[blocks.Column]) -> list[blocks.Column]:
    return [plane for k, plane in enumerate(planes) if k // len(WANTED) % 2 == 0]


def measure(size: str, repeats: int, folder: RunFolder) -> None:
    columns, rows, count = SIZES[size]
    run, grid = runfile.parse(run_file(), "the benchmark's run file"), regular_grid(columns, rows)
    puts, by_numpy = atmosphere(grid), {"levels": numpy_levels, "layers": numpy_layers}
    cells, random = np.arange(grid.size), np.random.default_rng(1)
    registration = register(run.components["air"], {"": grid}, {"": cells}, {})
    for name in READS:
        coupling = couplings(run.components)[f"reader.{name}"]
        writer, (group,) = PieceWriter(coupling.output, registration), field_groups(coupling)
        memory = np.empty(writer.capacity, np.uint8)
        piece = memory[: writer.write(puts[name], memory, [])[0]]
        assert group.preparation
        derived = partial(derive, group.preparation.derivation, piece)
        ours = lambda derived=derived: partial(_unpacked, derived())  # noqa: E731
        compare(f"{size} {name}", ours, partial(by_numpy[name], puts[name]), repeats)

    lon, lat = random.uniform(-180, 180, count), random.uniform(-89, 89, count)
    stations, lattice = Grid.points(lon, lat), grid.cells()
    mesh = Grid.polygons(*lattice.corner_degrees(), parallels=True).cells()
    for label, source in ("locate", lattice), ("locate, mesh", mesh):
        located = lambda source=source: weights("conservative", source, stations.cells()).sources  # noqa: E731
        compare(f"{size} {label}", located, partial(numpy_cells, grid, lon, lat), repeats)

    holders = numpy_cells(grid, lon, lat)
    by_numpy["flat"] = lambda fields: [fields["t"][holders]]
    local.up(run, folder, brokers=3, simulate_machines=True)
    grids, shares = {"": grid, "stations": stations}, {"": cells, "stations": None}
    with (
        join("air", 0, grid, cells, run=folder.path) as air,
        join("reader", 0, grids, shares, run=folder.path) as reader,
    ):
        times = dict.fromkeys(reader.couplings, -1)

        def step(name: str) -> Any:
            kind, times[name] = name.removeprefix("whole_"), times[name] + 1
            air.put(name, times[name], puts[kind])
            frame = reader.get(name, times[name])
            fields = {field: values.data for field, values in frame.items()}
            return [*fields.values()] if name == kind else by_numpy[kind](fields)

        for name in by_numpy:
            label = f"{size} {'stations' if name == 'flat' else name} step"
            count = repeats * (10 if name == "flat" else 1)  # A link's first steps are slower.
            compare(label, partial(step, name), partial(step, f"whole_{name}"), count)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.columns", description=__doc__)
    parser.add_argument("--size", choices=SIZES, action="append", help="by default, both")
    parser.add_argument("--repeats", type=int, help="by default 200 if small, and 7 if large")
    chosen = parser.parse_args()
    for size in chosen.size or SIZES:
        with tempfile.TemporaryDirectory(prefix="gridlink-bench-") as directory:
            try:
                measure(
                    size, chosen.repeats or (200 if size == "small" else 7), RunFolder(directory)
                )
            finally:
                if RunFolder(directory).manifest_file.exists():
                    local.down(RunFolder(directory))


if __name__ == "__main__":
    main()
