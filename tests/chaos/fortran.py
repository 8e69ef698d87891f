"""A link whose calls are made by a Fortran program, so that a rank records them as any others.

The program is the rank: faults strike its process, and the recorder dies as it does.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from gridlink.apps.embedding.calls import STATUS
from gridlink.util.orphans import die_with
from tests.chaos.meshes import Lattice

_PROGRAM = "puppet"
_ERRORS = {status: error for error, status in STATUS.items()}
_FILL = -9.0


def build(records: Path):
    config = [sys.executable, "-m", "gridlink", "config", "--cflags", "--libs"]
    flags = subprocess.check_output([*config, "--into", records / "library"], text=True).split()
    source = Path(__file__).with_name(f"{_PROGRAM}.f90")
    subprocess.run(["gfortran", "-O2", "-o", records / _PROGRAM, source, *flags], check=True)


class Frame(dict):
    def __init__(self, window, file, cells, levels):
        self.window, self._fractions = window, {}
        kinds = ("stamp", "f8", (levels, cells)), ("smooth", "f8", cells), ("patchy", "f4", cells)
        for name, dtype, shape in kinds:
            values, valid, self._fractions[name] = (
                np.fromfile(file, kind, np.prod(shape)).reshape(shape)
                for kind in (dtype, "i4", "f8")
            )
            assert (values[valid == 0] == _FILL).all(), "a missing cell lacks the fill value"
            self[name] = np.ma.array(values, mask=valid == 0)

    def fraction(self, name):
        return self._fractions[name]


class FortranLink:
    """Each call is a line to the program and a line back. Arrays go through a file in memory."""

    def __init__(self, workload, records, name, rank, run):
        component = workload.components[name]
        mesh, cells = component.mesh, component.cells(rank)
        self._sizes = len(cells), component.levels or workload.levels
        self._arrays = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        descriptor, lattice = self._arrays.fileno(), isinstance(mesh, Lattice)
        self._program = subprocess.Popen(
            [records / _PROGRAM, f"/proc/self/fd/{descriptor}", "" if lattice else mesh.file],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            env=os.environ | {"GRIDLINK_RUN": str(run), "GRIDLINK_RANK": str(rank)},
            pass_fds=[descriptor],
            preexec_fn=partial(die_with, os.getpid()),
        )
        self.pid = self._program.pid
        self._watcher = threading.Thread(target=self._share_fate, daemon=True)
        self._watcher.start()
        self._write(np.int32(self._sizes), np.int32(cells + 1))
        if lattice:
            edges = np.int32([mesh.columns, mesh.rows]), mesh.lon, mesh.lat, np.int32(mesh.mask)
            self._arrays.write(b"".join(array.tobytes() for array in edges))
        self._call("join", name)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        """The program dies with this process, which is a crash unless it has closed."""

    @property
    def restart_time(self):
        return self._call("restart_time")

    def next_time(self, name):
        return self._call("next_time", name)

    def checkpoint(self, t):
        self._call("checkpoint", t=t)

    def put(self, output, t, fields, wait):
        smooth, patchy = fields["smooth"], fields["patchy"]
        self._write(fields["stamp"], smooth.data, patchy.data, np.int32(~patchy.mask))
        self._call("put" if wait else "put_nowait", output, t)
        return None if wait else SimpleNamespace(wait=partial(self._call, "wait"))

    def get(self, input, t, timeout):
        self._call("get", input, t, -1 if timeout is None else timeout)
        window = self._call("window_first", input), self._call("window_last", input)
        self._arrays.seek(0)
        frame = Frame(window, self._arrays, *self._sizes)
        frame.repeated = bool(self._call("repeated", input))
        return frame

    def close(self):
        self._call("close")

    def _write(self, *arrays):
        self._arrays.seek(0)
        self._arrays.write(b"".join(array.tobytes() for array in arrays))

    def _call(self, call, name="-", t=0, timeout=-1):
        try:
            self._program.stdin.write(f"{call} {name} {t} {timeout:f}\n".encode())
            status, answer, text = self._program.stdout.readline().decode().split(" ", 2)
        except (BrokenPipeError, ValueError):
            self._watcher.join()
        if int(status):
            component, rank = re.findall(r"(\w+) rank (\d+)", text)[-1]
            raise _ERRORS[int(status)](text.strip(), component, int(rank))
        return int(answer)

    def _share_fate(self):
        status = self._program.wait()
        if -status in (signal.SIGKILL, signal.SIGTERM):
            os.kill(os.getpid(), -status)
        print(f"Traceback: the Fortran program ended with status {status}", flush=True)
        os._exit(1)
