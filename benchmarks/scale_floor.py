"""`benchmarks.floor` with each of its machines on a host. Hosts that are left over do nothing."""

import argparse
import socket
import time
from functools import partial
from typing import Any

import numpy as np

from benchmarks import floor
from benchmarks.scale_meeting import Machine, sleep_until
from benchmarks.shared import Barrier, shared_zeros
from benchmarks.workload import WARM_UP, Workload
from gridlink.apps.demo.processes import fork_ranks

_PORT = 7810


class _Spread(floor.Probe):
    """Turns begin at common times, in place of a barrier."""

    def __init__(self, workload: Workload, machine: Machine, seconds: float) -> None:
        super().__init__(workload)
        self._here, self._seconds, self._start = machine, seconds, shared_zeros(1)
        self.ranks = self.members[machine.index]
        self.processes = [*self.ranks, len(self.cells) + machine.index]
        self.barrier = Barrier(len(self.ranks))

    def address(self, process: int) -> tuple[str, int]:
        ranks, each = len(self.cells), self.workload.ranks_per_machine
        if process >= ranks:
            return self._here.hosts[process - ranks], _PORT + each
        return self._here.hosts[self.machine[process]], _PORT + process % each

    def begin(self, rank: int, turn: int) -> float:
        if not turn:
            self.barrier.wait()
            if rank == self.ranks.start:
                self._start[0] = self._here.meet("connected", len(self.members))
            self.barrier.wait()
        sleep_until(when := self._start[0] + turn * self._seconds)
        return float(when - time.time() + time.monotonic())

    def end(self, turn: int) -> None:
        sleep_until(self._start[0] + (turn + 0.6) * self._seconds)


def add_options(parser: argparse.ArgumentParser) -> None:
    Workload.add_options(parser)
    parser.add_argument("--seconds", type=float, default=1.0, help="from one turn to the next")


def run(options: argparse.Namespace, machine: Machine) -> None:
    workload = Workload.chosen(options)
    needed = sum(-(-ranks // workload.ranks_per_machine) for ranks in workload.ranks)
    if needed > len(machine.hosts):
        raise ValueError(f"This case needs {needed} hosts.")
    if machine.index < needed:
        probe = _Spread(workload, machine, options.seconds)
        for process in probe.processes:
            probe.listeners[process] = socket.create_server(probe.address(process), backlog=4096)
        machine.meet("listening", needed)
        if not fork_ranks(partial(floor.work, probe), probe.processes) or probe.wrong.any():
            raise RuntimeError("A process crashed, or read a wrong value.")
        machine.note("seconds", np.diff(probe.spans[probe.ranks]).max(axis=0).ravel().tolist())


def report(options: argparse.Namespace, notes: dict[str, dict[int, Any]]) -> dict[str, Any]:
    slowest = 1e3 * np.max(list(notes["seconds"].values()), axis=0)[WARM_UP:]
    return {"exchange_p50_p99_ms": np.percentile(slowest, [50, 99])}
