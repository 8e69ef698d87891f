"""Scripts the ranks of an OASIS job, runs them, and reads what each call answered."""

import os
import shlex
from collections import defaultdict
from contextlib import suppress

import netCDF4
import numpy as np
import psutil

from tests.harness import Process, gridlink_command, wait_until


def entry(names, period=10, file="restart.nc", status="EXPORTED", grids="g g", lag=0, **stages):
    lines = [f"{names} 1 {period} {len(stages)} {file} {status}"]
    lines += [f"{grids} LAG={lag}"] * (status != "INPUT") + ["P 0 P 0"] * ("EXP" in status)
    return "\n".join([*lines, " ".join(stages), *stages.values()])


def namcouple(runtime, *entries, head=""):
    return "\n".join([head, "$NFIELDS", "999", "$RUNTIME", str(runtime), "$STRINGS", *entries, ""])


def write_file(path, **variables):
    with netCDF4.Dataset(path, "w") as file:
        for name, given in variables.items():
            values = np.asarray(given)
            axes = [file.createDimension(f"{name}{k}", n) for k, n in enumerate(values.shape)]
            file.createVariable(name, values.dtype, axes)[:] = values


def read_file(path):
    with netCDF4.Dataset(path) as file:
        return {name: np.asarray(variable[:]) for name, variable in file.variables.items()}


def write_map(path, *matrices):
    targets, sources = np.nonzero(np.any(matrices, axis=0))
    weights = np.transpose([matrix[targets, sources] for matrix in matrices])
    write_file(path, src_address=sources + 1, dst_address=targets + 1, remap_matrix=weights)


def eighths(*shape, seed=0):
    """Values whose sums and products are exact in any order."""
    return np.random.default_rng(seed).integers(-800, 800, shape) / 8


class Model:
    """Each call goes to all its ranks, with whole fields. `cells` lists each rank's."""

    def __init__(self, folder, name, cells, size):
        self.name, self.cells, self.size = name, [np.array(own, int) for own in cells], size
        self.scripts = [folder / f"{name}.{rank}" for rank in range(len(cells))]
        self._fields = {}
        for script in self.scripts:
            script.write_text("")

    def do(self, verb, *lines, rank=None):
        text = "".join(" ".join(map(repr, line)) + "\n" for line in ([verb], *lines) if line)
        for script in self.scripts if rank is None else [self.scripts[rank]]:
            with script.open("a") as file:
                file.write(text)

    def partition(self, descriptions=None):
        points = ([4, len(own), *(own + 1).tolist()] for own in self.cells)
        for rank, words in enumerate(descriptions or points):
            self.do("partition", ["", self.size, len(words)], words, rank=rank)

    def define(self, names, way):
        """A bundle of three is NAME*3."""
        for word in names.split():
            name, _, levels = word.partition("*")
            self._fields[name] = len(self._fields) + 1, int(levels or 1)
            self.do("variable", [name, 1, int(levels or 1), way])

    def put(self, name, time, *arrays, verb="put", write_restart=False):
        for rank, cells in enumerate(self.cells):
            own = np.array(arrays, float)[..., cells]
            head = [name, self._fields[name][0], time, own[0].size, len(own), write_restart]
            self.do(verb, head, own.ravel().tolist(), rank=rank)

    def get(self, name, time, verb="get"):
        number, levels = self._fields[name]
        for rank, cells in enumerate(self.cells):
            self.do(verb, [name, number, time, levels * len(cells)], rank=rank)

    def answers(self, rank=0):
        """By verb and name: each call's time, code and values."""
        found = defaultdict(list)
        with open(f"{self.scripts[rank]}.out") as lines:
            for verb, name, time, code, *values in map(str.split, lines):
                found[verb, name].append((int(time), int(code), list(map(float, values))))
        return found

    def codes(self, verb, name):
        ranks = (self.answers(rank)[verb, name] for rank in range(len(self.cells)))
        (agreed,) = {tuple(code for _, code, _ in calls) for calls in ranks}
        return list(agreed)

    def got(self, name):
        """The whole field of each get. A cell that several ranks read must be the same in all."""
        gets, levels = len(self.answers()["get", name]), self._fields[name][1]
        whole = np.full((gets, levels, self.size), np.nan)
        parts = [
            np.reshape(
                [call[2] for call in self.answers(rank)["get", name]], (gets, levels, len(c))
            )
            for rank, c in enumerate(self.cells)
        ]
        cells, values = np.concatenate(self.cells), np.concatenate(parts, axis=-1)
        whole[..., cells] = values
        np.testing.assert_array_equal(whole[..., cells], values)
        return whole if levels > 1 else whole[:, 0]


class Job:
    def __init__(self, puppet, folder, runtime, *entries, head=""):
        self.puppet, self.folder, self.models, self._processes = puppet, folder, [], []
        self.run_folder = folder / "gridlink-runs/latest"
        (folder / "namcouple").write_text(namcouple(runtime, *entries, head=head))

    def bare_model(self, name, cells, size=0, coupled=True):
        self.models.append(model := Model(self.folder, name, cells, size))
        model.do("init", [name, coupled])
        return model

    def model(self, name, size, puts="", gets="", ranks=1, cells=None, partition=None, grid=None):
        """As far as `oasis_enddef`. By default the ranks have every second or third cell."""
        model = self.bare_model(name, cells or [range(n, size, ranks) for n in range(ranks)], size)
        model.partition(partition)
        if grid:
            model.do("grid", [grid.name, *grid.shape[::-1]], grid.planes.ravel().tolist(), rank=0)
        model.define(puts, 20)
        model.define(gets, 21)
        model.do("enddef")
        return model

    def mpirun(self, *models, before=lambda number: ""):
        """Ends their scripts. `before` gives what precedes each rank's program."""
        for model in models:
            if "finalize" not in model.scripts[0].read_text():
                model.do("terminate")
        scripts = enumerate(script for model in models for script in model.scripts)
        return "mpirun " + " : ".join(
            f"-n 1 {before(n)} {self.puppet} {s.name}" for n, s in scripts
        )

    def start(self, command=None):
        words = command or shlex.split(self.mpirun(*self.models))
        stem = self.folder / f"process{len(self._processes)}"
        self._processes.append(Process(words, stem, os.environ, self.folder))
        return self._processes[-1]

    def gridlink(self, *arguments):
        return self.start(gridlink_command(*arguments))

    def run(self):
        output = self.start().result()
        assert not self.brokers()
        return output

    def fail(self):
        process = self.start()
        assert process.wait() != 0, process.output
        wait_until(lambda: not self.brokers())
        return process.output

    def brokers(self):
        """And their keepers."""
        runs = str(self.run_folder.parent / "oasis-")
        everyone = psutil.process_iter(["cmdline"])
        return [each for each in everyone if runs in " ".join(each.info["cmdline"] or [])]

    def close(self):
        for process in self._processes:
            if process.alive:
                with suppress(psutil.NoSuchProcess):
                    process.destroy()
            process.wait()


class Boxes:
    """A grid of longitude and latitude, with what the tests' formulas need of it."""

    def __init__(self, name, lon, lat, land=()):
        self.name, self.shape = name, (lat[2], lon[2])
        x, y = (np.linspace(first, last, count + 1) for first, last, count in (lon, lat))
        self.west, self.south = map(np.ravel, np.meshgrid(x[:-1], y[:-1]))
        self.east, self.north = map(np.ravel, np.meshgrid(x[1:], y[1:]))
        self.lon, self.lat = (self.west + self.east) / 2, (self.south + self.north) / 2
        self.size = len(self.lon)
        self.sea = ~np.isin(np.arange(self.size), land)
        heights = np.sin(np.radians(self.north)) - np.sin(np.radians(self.south))
        self.area = np.radians(self.east - self.west) * heights
        corners = self.west, self.east, self.east, self.west, *[self.south] * 2, *[self.north] * 2
        self.planes = np.array([self.lon, self.lat, *corners, ~self.sea, self.area])
