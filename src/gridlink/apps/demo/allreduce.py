"""A stand-in for MPI_Allreduce: a sum up a tree of sockets and down again. Waiting uses no core.

The first member on each machine gathers the others there, and those firsts form a tree of their
own. A parent stops listening once its children have come, so that a restarted child cannot reach
its parent's earlier life.
"""

import os
import socket
import struct
import time
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from itertools import count
from pathlib import Path

from gridlink.apps.demo.scenario import MODELS, Scenario

Address = str | tuple[str, int]

_GROUPS = (*MODELS, "all")
_FAN_OUT = 8
_NUMBER = struct.Struct("!d")
_RETRY_SECONDS = 0.05
_CONNECT_SECONDS = 2.0
_GRACE_SECONDS = 20.0
"""For the launcher to end a rank whose neighbour has died, so that it blames only the dead one."""


class Allreduce:
    """Over one model's ranks, and after `widen` over those of all the models."""

    def __init__(self, scenario: Scenario, model: str, rank: int, directory: Path) -> None:
        self._own = _Tree(scenario, model, scenario.places(model), rank, directory)
        roots = [scenario.places(name)[0] for name in MODELS]
        self._across = _Tree(scenario, "all", roots, MODELS.index(model), directory)
        self._is_root, self._is_wide = rank == 0, False
        self.completed = 0.0
        """When this rank had the last total. Passing it on may cost the rank its core."""
        self._own.connect()

    def widen(self) -> None:
        if self._is_root:
            self._across.connect()
            self._is_wide = True

    def sum(self, value: float = 0.0) -> float:
        """Returns when every member has called it, with the same bits in each.

        A model may restart alone. The others then get NaN once, and sum by themselves from then on.
        """
        try:
            value = self._own.gather(value)
            self.completed = time.monotonic()
            if self._is_wide:
                value = self._sum_across(value)
            self._own.scatter(value)
        except OSError:
            time.sleep(_GRACE_SECONDS)
            raise
        return value

    def _sum_across(self, value: float) -> float:
        try:
            value = self._across.gather(value)
            self.completed = time.monotonic()
            self._across.scatter(value)
        except OSError:
            self._across.close()
            self._is_wide, value = False, float("nan")
        return value


class _Tree:
    def __init__(
        self, scenario: Scenario, group: str, places: Sequence[int], member: int, directory: Path
    ) -> None:
        """`places` count through the ranks of all the models, and `member` is an index in them."""
        self._scenario, self._group, self._directory = scenario, group, directory
        self._places, self._member = places, member
        self._children: list[socket.socket] = []
        self._parent: socket.socket | None = None

    def connect(self) -> None:
        machine = self._machine(self._member)
        here = range(self._first(machine), self._first(machine + 1))
        if self._member != here.start:
            self._parent = self._reach(machine, far=False)
            return
        firsts = sorted(set(map(self._first, range(self._machine(0), self._machine(-1) + 1))))
        index = firsts.index(self._member)
        below = len(firsts[index * _FAN_OUT + 1 : (index + 1) * _FAN_OUT + 1])
        apart = bool(self._scenario.hosts)
        if apart:
            self._accept(machine, below, far=True)
        self._accept(machine, len(here) - 1 + (0 if apart else below), far=False)
        if index:
            self._parent = self._reach(self._machine(firsts[(index - 1) // _FAN_OUT]), apart)

    def gather(self, value: float) -> float:
        for child in self._children:
            value += _receive(child)
        if self._parent:
            self._parent.sendall(_NUMBER.pack(value))
            value = _receive(self._parent)
        return value

    def scatter(self, total: float) -> None:
        for child in self._children:
            child.sendall(_NUMBER.pack(total))

    def close(self) -> None:
        for link in filter(None, [self._parent, *self._children]):
            link.close()

    def _machine(self, member: int) -> int:
        return self._scenario.machine_of(self._places[member])

    def _first(self, machine: int) -> int:
        """The first member on that machine or a later one."""
        return bisect_left(self._places, machine, key=self._scenario.machine_of)

    def _accept(self, machine: int, children: int, far: bool) -> None:
        if children:
            with self._addresses(machine, far) as addresses, _listen(addresses) as listener:
                self._children += [_tuned(listener.accept()[0]) for _ in range(children)]

    def _reach(self, machine: int, far: bool) -> socket.socket:
        with self._addresses(machine, far) as addresses:
            return _tuned(_connect(addresses))

    @contextmanager
    def _addresses(self, machine: int, far: bool) -> Iterator[list[Address]]:
        """Where a machine's first member may listen. Its ranks may have moved to a spare."""
        scenario = self._scenario
        number = machine * len(_GROUPS) + _GROUPS.index(self._group)
        if far:
            hosts = scenario.hosts[machine], *scenario.spare_hosts
            yield [(host, scenario.sum_port + number) for host in hosts]
            return
        folder = os.open(self._directory / "results", os.O_PATH)
        try:
            yield [f"/proc/self/fd/{folder}/sum-{number}"]  # A socket's path has only 107 bytes.
        finally:
            os.close(folder)


@contextmanager
def _listen(addresses: list[Address]) -> Iterator[socket.socket]:
    """At the first address that is this machine's."""
    address, *others = addresses
    with ExitStack() as ending:
        if isinstance(address, str):
            Path(address).unlink(missing_ok=True)
            listener = socket.create_server(address, family=socket.AF_UNIX)
            ending.callback(os.unlink, address)
        else:
            try:
                listener = socket.create_server(address)
            except OSError:
                if not others:
                    raise
                listener = ending.enter_context(_listen(others))
        with listener:
            yield listener


def _connect(addresses: list[Address]) -> socket.socket:
    for attempt in count():
        address = addresses[attempt % len(addresses)]
        link = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
        link.settimeout(_CONNECT_SECONDS)
        if not link.connect_ex(address):
            break
        link.close()
        time.sleep(_RETRY_SECONDS)
    return link


def _tuned(link: socket.socket) -> socket.socket:
    link.settimeout(None)
    if link.family == socket.AF_INET:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def _receive(link: socket.socket) -> float:
    data = link.recv(_NUMBER.size, socket.MSG_WAITALL)
    if len(data) < _NUMBER.size:
        raise ConnectionError("Another rank has left the global sum.")
    return float(*_NUMBER.unpack(data))
