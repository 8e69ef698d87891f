"""What the machines' network allows, over bare sockets.

`ping`: a hundred times, each machine trades a byte with the one half-way round the ring.
`copy`: each machine sends its bytes to the one half-way round the ring, as a second copy travels.
`one-hop`: each ocean machine trades a message with each atmosphere machine: a dense schedule.
`two-hop`: the same bytes go along the rows of a grid of machines, and then down its columns.

Turns begin at common times, and each machine times its own part of a turn.
"""

import argparse
import math
import select
import socket
import time
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import numpy as np

from benchmarks.scale_meeting import Machine, sleep_until
from benchmarks.shared import tune

_PORT = 7800
_PATIENCE = 60.0


class Mesh:
    def __init__(
        self, me: int, others: Collection[int], host: Callable[[int], str], port: int
    ) -> None:
        """Of each pair of machines, the one with the lower number dials."""
        self._links: dict[int, socket.socket] = {}
        listener = socket.create_server((host(me), port), backlog=4096)
        listener.settimeout(_PATIENCE)

        def dial(other: int) -> None:
            give_up = time.monotonic() + _PATIENCE
            while other not in self._links and time.monotonic() < give_up:
                try:
                    link = socket.create_connection((host(other), port), _PATIENCE)
                except OSError:
                    time.sleep(0.2)
                else:
                    link.sendall(me.to_bytes(4))
                    self._links[other] = link

        with listener, ThreadPoolExecutor(32) as threads:
            threads.map(dial, [other for other in others if other > me])
            for _ in range(sum(other < me for other in others)):
                link, _ = listener.accept()
                self._links[int.from_bytes(link.recv(4, socket.MSG_WAITALL))] = link
        for link in self._links.values():
            tune(link)
            link.setblocking(False)

    def trade(self, going: Mapping[int, bytes], coming: Mapping[int, int]) -> dict[int, bytearray]:
        inbox = {other: bytearray(size) for other, size in coming.items()}
        unsent = {self._links[n].fileno(): memoryview(data) for n, data in going.items() if data}
        unread = {self._links[n].fileno(): memoryview(data) for n, data in inbox.items() if data}
        links = {link.fileno(): link for link in self._links.values()}

        def move(views: dict[int, memoryview], at: int, how: Callable[[memoryview], int]) -> None:
            with suppress(BlockingIOError):
                if not (count := how(views[at])):
                    raise EOFError
                views[at] = views[at][count:]
                if not views[at]:
                    del views[at]

        for at in list(unsent):
            move(unsent, at, links[at].send)
        with select.epoll() as poll:
            for at in unsent.keys() | unread.keys():
                poll.register(
                    at, select.EPOLLIN | select.EPOLLOUT * (at in unsent) | select.EPOLLET
                )
            while unsent or unread:
                if not (events := poll.poll(_PATIENCE)):
                    raise TimeoutError
                for at, _ in events:
                    if at in unsent:
                        move(unsent, at, links[at].send)
                    if at in unread:
                        move(unread, at, links[at].recv_into)
        return inbox


class Shapes:
    def __init__(self, me: int, machines: int, size: int) -> None:
        """`size` is what an ocean machine sends in a step."""
        self._me, self._machines, self._size = me, machines, size
        self._oceans, self._coupled = round(0.4 * machines), round(0.936 * machines)
        self._pair = size // (self._coupled - self._oceans)
        self._rows = max(n for n in range(1, math.isqrt(machines) + 1) if machines % n == 0)
        self._opposite = (me + machines // 2) % machines, (me - machines // 2) % machines

    def peers(self, shape: str) -> set[int]:
        me = self._me
        if shape == "two-hop":
            return {*self._row(me), *self._column(me)} - {me}
        return set(self._partners(me) if shape == "one-hop" else self._opposite)

    def prepare(self, shape: str, turn: int) -> Callable[[Mesh], bool]:
        """A function that makes the turn, and says whether the right bytes came."""
        me, pair, partners = self._me, self._pair, self._partners(self._me)
        to, source = self._opposite
        if shape == "ping":
            return lambda mesh: all(mesh.trade({to: b"p"}, {source: 1}) for _ in range(100))
        if shape == "copy":
            piece = bytes([turn % 256]) * self._size
            return lambda mesh: mesh.trade({to: piece}, {source: self._size})[source] == piece

        def message(source: int, target: int) -> bytes:
            return bytes([(source + 3 * target + turn) % 256]) * pair

        rotated = sorted(partners, key=lambda other: (other - me) % self._machines)
        going = {other: message(me, other) for other in rotated}
        due = {other: message(other, me) for other in partners}
        if shape == "one-hop":
            return lambda mesh: mesh.trade(going, dict.fromkeys(partners, pair)) == due

        def among(some: range, machine: int) -> list[int]:
            return [other for other in some if other in self._partners(machine)]

        row, column = self._row(me), self._column(me)
        first = {n: among(self._column(n), me) for n in row}
        relayed = {n: among(column, n) for n in row}
        second = {n: among(row, n) for n in column}
        arriving = {n: among(self._row(n), me) for n in column}

        def hop(
            mesh: Mesh, out: dict[int, bytes], labels: dict[int, list[int]]
        ) -> dict[tuple[int, int], memoryview]:
            own = out.pop(me)
            got = mesh.trade(out, {n: len(labels[n]) * pair for n in out})
            return {
                (n, label): memoryview(own if n == me else got[n])[at * pair : (at + 1) * pair]
                for n in labels
                for at, label in enumerate(labels[n])
            }

        def two_hops(mesh: Mesh) -> bool:
            held = hop(mesh, {n: b"".join(going[t] for t in first[n]) for n in row}, relayed)
            last = hop(mesh, {n: b"".join(held[s, n] for s in second[n]) for n in column}, arriving)
            return {source: bytes(data) for (_, source), data in last.items()} == due

        return two_hops

    def _partners(self, machine: int) -> range:
        if machine < self._oceans:
            return range(self._oceans, self._coupled)
        return range(self._oceans if machine < self._coupled else 0)

    def _row(self, machine: int) -> range:
        return range(machine % self._rows, self._machines, self._rows)

    def _column(self, machine: int) -> range:
        first = machine - machine % self._rows
        return range(first, first + self._rows)


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("shapes", nargs="+", choices=["ping", "copy", "one-hop", "two-hop"])
    add("--bytes", type=int, default=3_900_000, help="default: an ocean machine's step in Large")
    add("--turns", type=int, default=10)
    add("--seconds", type=float, default=1.0, help="from one turn to the next")


def run(options: argparse.Namespace, machine: Machine) -> None:
    count = len(machine.hosts)
    shapes = Shapes(machine.index, count, options.bytes)
    for place, shape in enumerate(options.shapes):
        mesh = Mesh(machine.index, shapes.peers(shape), machine.hosts.__getitem__, _PORT + place)
        start, seconds = machine.meet(f"{shape} connected", count), []
        for turn in range(options.turns):
            make = shapes.prepare(shape, turn)
            sleep_until(start + turn * options.seconds)
            began = time.monotonic()
            if not make(mesh):
                raise RuntimeError(f"Wrong bytes came in turn {turn} of {shape}.")
            seconds.append(time.monotonic() - began)
        machine.meet(shape, count, seconds)


def report(options: argparse.Namespace, notes: dict[str, dict[int, Any]]) -> dict[str, Any]:
    """The first two turns warm up."""
    found = {}
    for shape in filter(notes.get, options.shapes):
        ms = 1e3 * np.array(list(notes[shape].values()))[:, 2:]
        found[f"{shape}_usual_machine_ms"] = np.median(ms)
        found[f"{shape}_slowest_machine_p50_worst_ms"] = np.percentile(ms.max(axis=0), [50, 100])
    return found
