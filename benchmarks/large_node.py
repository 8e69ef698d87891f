"""Two large nodes of a kilometre-scale run, one for each model: set-up, memory and exchange.

Each model's grid is a file of polygons, of which all are masked but one node's share.
"""

import argparse
import math
import multiprocessing
import os
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

import gridlink
from gridlink.util.threads import ONE_THREAD
from gridlink.wire.folder import RunFolder

_MODELS = {"ocean": ("air", "b0", 0.0), "air": ("ocean", "b1", 0.3)}
"""Each one's partner, broker, and the slant of its meridians."""
_PATIENCE = 600


def write_grid(path: Path, options: argparse.Namespace, slant: float) -> list[Any]:
    """Gives each rank's cells, which are a compact part of a disc on the equator."""
    import netCDF4

    rows = math.isqrt(max(options.whole, 3 * options.cells) // 2)
    step = 170 / rows
    row, column = np.divmod(np.arange(2 * rows * rows), 2 * rows)
    lat = (row + 0.5) * step - 85
    lon = (column + 0.5) * step - 170 + slant * lat
    own = np.sort(np.argpartition(np.hypot(lon, lat), options.cells)[: options.cells])
    up, across = step * (np.array([[0, 0, 1, 1], [0, 1, 1, 0]]) - 0.5)
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("cells", len(lon))
        file.createDimension("corners", 4)
        file.createVariable("grid_imask", "i1", "cells")[:] = np.bincount(own, minlength=len(lon))
        for name, centres, offsets in (("lon", lon, across + slant * up), ("lat", lat, up)):
            for kind, values in (("center", centres), ("corner", centres[:, None] + offsets)):
                dimensions = ("cells", "corners")[: values.ndim]
                variable = file.createVariable(f"grid_{kind}_{name}", "f8", dimensions)
                variable[:], variable.units = values, "degrees"
    bands = np.array_split(own, count := math.gcd(options.ranks, 8))
    by_column = (band[np.argsort(column[band], kind="stable")] for band in bands)
    return [np.sort(c) for band in by_column for c in np.array_split(band, options.ranks // count)]


def write_map(top: Path, name: str) -> None:
    grids = [f"{each}.nc" for each in (_MODELS[name][0], name)]
    words = [sys.executable, "-m", "gridlink", "weights", *grids, "-o", f"{name}.map.nc"]
    subprocess.run([*words, "--cores", "4"], cwd=top, check=True, stdout=subprocess.DEVNULL)


def run_file(options: argparse.Namespace) -> str:
    fields = [f"f{k}" for k in range(options.fields)]
    text = f'storage.recover = "together"\ntimeouts.lost = "{_PATIENCE}s"\n'
    for name, (partner, _, _) in _MODELS.items():
        text += (
            f'[components.{name}]\nranks = {options.ranks}\ngrid = "{name}.nc"\n'
            f"checkpoint_every = 1200\noutputs.state = {{ every = 1, fields = {fields} }}\n"
            f'[components.{name}.inputs.other]\nfrom = "{partner}.state"\n'
        )
        text += "budget = true\n" * options.budget + f'weights = "{name}.map.nc"\n' * options.maps
    if options.archivers:
        text += (
            f"[components.archiver]\nranks = {options.archivers}\ncheckpoint_every = 1200\n"
            '[components.archiver.inputs.sea]\nfrom = "ocean.state"\nfields = ["f0"]\n'
            f"every = {options.steps + 1}\n"
        )
    return text


def start_archiver(number: int) -> subprocess.Popen[bytes]:
    words = [
        sys.executable,
        "-m",
        "gridlink",
        "archive",
        "--component=archiver",
        f"--rank={number}",
    ]
    environment = os.environ | {"GRIDLINK_BROKER": f"b{number % 2}"}
    return subprocess.Popen(words, env=environment, stdout=subprocess.DEVNULL)


def rank(options: Any, name: str, number: int, cells: Any, shared: Any) -> None:
    barrier, due, results = shared
    os.environ["GRIDLINK_BROKER"] = _MODELS[name][1]
    spans = []
    try:
        join = gridlink.join
        barrier.wait()
        started = time.time()
        with join(name, rank=number, cells=cells) as link:
            for step in range(options.steps + 1):
                fields = {f"f{k}": np.full(len(cells), step + k / 7) for k in range(options.fields)}
                if step:
                    barrier.wait()
                    time.sleep(max(0, due.value - time.time()))
                began = time.time()
                link.put("state", step, fields)
                frame = link.get("other", step)
                spans.append((began, time.time()))
                barrier.wait()
                for field, values in fields.items():
                    assert np.ma.count(frame[field]) and np.ma.allclose(frame[field], values)
            results.put((started, spans))
            barrier.wait()
    except BaseException:
        barrier.abort()
        raise


def memory(pid: int, file: str, key: str) -> float:
    """In GB."""
    return 1024e-9 * int(Path(f"/proc/{pid}/{file}").read_text().split(f"\n{key}:")[1].split()[0])


class Fullest(threading.Thread):
    """The most that one node's processes have held at once, by a look twice a second."""

    def __init__(self, nodes: list[list[int]]) -> None:
        """Each node's broker comes first. It maps all the memory that its ranks share."""
        super().__init__(daemon=True)
        self._nodes, self.gigabytes = nodes, 0.0
        self.start()

    def run(self) -> None:
        with suppress(OSError, IndexError):  # They have begun to exit.
            while True:
                for pids in self._nodes:
                    own = sum(memory(pid, "status", "RssAnon") for pid in pids)
                    shared = memory(pids[0], "status", "RssShmem")
                    self.gigabytes = max(self.gigabytes, own + shared)
                time.sleep(0.5)


def measure(options: argparse.Namespace, top: Path, cells: dict[str, list[Any]]) -> None:
    spawn = multiprocessing.get_context("spawn")
    barrier, results = spawn.Barrier(2 * options.ranks + 1, timeout=_PATIENCE), spawn.SimpleQueue()
    shared = barrier, (due := spawn.RawValue("d")), results
    ranks = [
        spawn.Process(target=rank, args=(options, name, k, own, shared), daemon=True)
        for name in _MODELS
        for k, own in enumerate(cells[name])
    ]
    for each in ranks:
        each.start()
    archivers = [start_archiver(number) for number in range(options.archivers)]
    archiving = [each.pid for each in archivers]
    cards = [RunFolder(top / "run").card(broker) for _, broker, _ in _MODELS.values()]
    brokers, pids = [card.pid for card in cards if card], [each.pid or 0 for each in ranks]
    halves = pids[: options.ranks], pids[options.ranks :]
    fullest = Fullest([[brokers[k], *halves[k], *archiving[k::2]] for k in range(2)])
    for _ in range(options.steps + 1):
        due.value = time.time() + 0.002 * options.ranks  # A barrier lets its ranks go one by one.
        barrier.wait()
        barrier.wait()
    started, spans = map(np.array, zip(*(results.get() for _ in ranks), strict=True))
    while archivers and not (files := [*top.glob("run/archive/*.nc")]):
        assert all(each.poll() is None for each in archivers)
        time.sleep(0.1)
    node = sum(memory(pid, "smaps_rollup", "Pss") for pid in brokers + pids + archiving) / 2
    peaks = [
        [memory(pid, "status", "VmHWM") for pid in some] for some in (brokers, pids, archiving)
    ]
    barrier.wait()
    for each in ranks:
        each.join()
    for archiver in archivers:
        archiver.wait()
    began, ended = spans.max(axis=0).T
    exchanges = 1e3 * (ended - spans[:, :, 0].min(axis=0))[options.steps // 4 + 1 :]
    print(f"joins: {began[0] - started.max():.1f} s")
    print(f"first frames after the last join: {ended[0] - began[0]:.2f} s")
    print(f"exchange, mean and worst: {exchanges.mean():.0f}, {exchanges.max():.0f} ms")
    print(f"a node's memory at the end: {node:.2f} GB; its broker's peak: {max(peaks[0]):.2f}")
    print(f"the fuller node's peak, without files' pages: {fullest.gigabytes:.2f} GB")
    print(f"a rank's peak, median and largest: {np.median(peaks[1]):.3f}, {max(peaks[1]):.2f} GB")
    if archivers:
        print(f"first file after the last join: {files[0].stat().st_mtime - began[0]:.1f} s")
        print(f"an archiver rank's largest peak: {max(peaks[2]):.2f} GB")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.large_node", description=__doc__)
    parser.add_argument("--ranks", type=int, default=128, help="on each node")
    parser.add_argument("--cells", type=int, default=90_000, help="on each node")
    parser.add_argument("--whole", type=int, default=18_000_000, help="cells in each grid's file")
    parser.add_argument("--fields", type=int, default=20)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--budget", action="store_true", help="on both models' inputs")
    parser.add_argument("--maps", action="store_true", help="both inputs go by map files")
    parser.add_argument("--archivers", type=int, default=0, help="ranks, for one ocean field")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        top, command = Path(folder), [sys.executable, "-m", "gridlink"]
        os.environ.update(ONE_THREAD, GRIDLINK_RUN=f"{top}/run")
        cells = {name: write_grid(top / f"{name}.nc", options, m[2]) for name, m in _MODELS.items()}
        for name in _MODELS if options.maps else ():
            write_map(top, name)
        (top / "run.toml").write_text(run_file(options))
        up = [*command, "up", f"{top}/run.toml", "--brokers=2", "--simulate-machines"]
        began = time.monotonic()
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        print(f"starting the brokers: {time.monotonic() - began:.1f} s")
        try:
            measure(options, top, cells)
        finally:
            subprocess.run([*command, "down"], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
