"""The same exchange over bare sockets, with two copies but no protocol and no fault handling.

It shows what plain Python, numpy and TCP cost on this machine. A rank copies its piece to shared
memory, hashes it and sends it to another machine's broker. Then either it sends each partner a
packet (direct), or its broker sends each partner machine one message (bundled). Fields are kept
cell by cell, which suits sparse matrices; a real model's would need transposing.
"""

import argparse
import socket
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy as np
import xxhash
from scipy import sparse

from benchmarks.result import Result
from benchmarks.shared import Barrier, shared_zeros, tune
from benchmarks.workload import WARM_UP, Workload
from gridlink.apps.demo import lattice, synthetic
from gridlink.apps.demo.processes import fork_ranks
from gridlink.apps.demo.synthetic import Floats, Indices
from gridlink.apps.demo.world import everywhere

_SOCKET_BUFFER = 60_000
"""Bytes that can surely be sent before the other side begins to receive."""


class Probe:
    """Both grids' cells have one numbering, the ocean's first. So have ranks, then brokers."""

    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        self.bundled = workload.delivery == "bundled"
        self.turns = range(WARM_UP + workload.steps)
        self.domains = ocean, air = workload.domains()
        down, up = _weights(ocean.lattice, air.lattice), _weights(air.lattice, ocean.lattice)
        self.weights = sparse.block_array([[None, up], [down, None]], format="csr")
        self.cells: list[Indices] = []
        self.members: list[range] = []
        for side, ranks in enumerate(workload.ranks):
            split, first = workload.split(side, self.domains), len(self.cells)
            self.cells += [split(rank).ravel() + side * ocean.grid.size for rank in range(ranks)]
            places, each = range(first, first + ranks), workload.ranks_per_machine
            self.members += [places[start : start + each] for start in range(0, ranks, each)]
        self.machine = np.repeat(range(len(self.members)), [len(m) for m in self.members])
        self.owner = np.empty(self.weights.shape[0], np.int64)
        for rank, cells in enumerate(self.cells):
            self.owner[cells] = rank

        self.held = [np.concatenate(self.cells[m.start : m.stop]) for m in self.members]
        self.needed = [self.sources(cells, self.machine[self.owner]) for cells in self.held]
        self.slabs = [shared_zeros(len(cells), workload.fields) for cells in self.held]
        self.trays = [shared_zeros(len(cells), workload.fields) for cells in self.needed]
        ranks = len(self.cells)
        self.listeners: dict[int, socket.socket] = {}
        self.local = [socket.socketpair() for _ in range(ranks)]
        self.barrier = Barrier(ranks)
        self.spans = shared_zeros(ranks, len(self.turns), 2)
        self.wrong = shared_zeros(ranks)

    def sources(self, cells: Indices, group: Indices) -> Indices:
        """The cells under these, in order of their group."""
        under = np.unique(self.weights[cells].indices)
        return np.asarray(under[np.argsort(group[under], kind="stable")])

    def backup(self, rank: int) -> int:
        """The process that keeps the rank's second copy."""
        machines = len(self.members)
        return len(self.cells) + (int(self.machine[rank]) + machines // 2) % machines

    def address(self, process: int) -> tuple[str, int]:
        found: tuple[str, int] = self.listeners[process].getsockname()
        return found

    def begin(self, rank: int, turn: int) -> float:
        self.barrier.wait()
        return time.monotonic()

    def end(self, turn: int) -> None:
        self.barrier.wait()

    def connect(self, me: int, others: Sequence[int]) -> dict[int, socket.socket]:
        """Of each pair of processes, the one with the lower number dials."""
        links = {}
        for other in others:
            if other > me:
                links[other] = socket.create_connection(self.address(other))
                links[other].sendall(me.to_bytes(4))
        while len(links) < len(others):
            link, _ = self.listeners[me].accept()
            links[int.from_bytes(link.recv(4, socket.MSG_WAITALL))] = link
        for link in links.values():
            tune(link)
        return links

    def route(self, producer: int, consumer: int) -> tuple[Any, Any]:
        """The matrices that make a packet and use it. Whole cells travel if they are fewer."""
        rows = self.weights[self.cells[consumer]]
        part = rows[:, self.cells[producer]]
        whole = np.diff(part.indptr) == np.diff(rows.indptr)
        if whole.sum() >= len(np.unique(part[whole].indices)):
            whole[:] = False
        border = np.unique(part[~whole].indices)
        pack = [part[whole], sparse.eye_array(part.shape[1], format="csr")[border]]
        finish = [
            sparse.eye_array(len(whole), format="csc")[:, whole],
            sparse.diags_array(1.0 - whole) @ part[:, border],
        ]
        return sparse.vstack(pack), sparse.hstack(finish)


def work(probe: Probe, process: int) -> None:
    if process < len(probe.cells):
        run_rank(probe, process)
    else:
        run_broker(probe, process - len(probe.cells))


def run_rank(probe: Probe, rank: int) -> None:
    cells, machine = probe.cells[rank], probe.machine[rank]
    side = int(rank >= probe.workload.ocean_ranks)
    start = sum(len(probe.cells[other]) for other in range(probe.members[machine].start, rank))
    slot, broker = probe.slabs[machine][start : start + len(cells)], probe.local[rank][0]
    partners = (
        [] if probe.bundled else np.unique(probe.owner[probe.weights[cells].indices]).tolist()
    )
    links = probe.connect(rank, [*partners, probe.backup(rank)])
    backup = links.pop(probe.backup(rank))
    if probe.bundled:
        inbox, finish = probe.trays[machine], probe.weights[cells][:, probe.needed[machine]]
    else:
        packs = [probe.route(rank, partner)[0] for partner in partners]
        finishes = [probe.route(partner, rank)[1] for partner in partners]
        pack, finish = sparse.vstack(packs, "csr"), sparse.hstack(finishes, "csr")
        inbox = np.empty((finish.shape[1], probe.workload.fields))
        sizes = [part.shape[0] for part in packs], [part.shape[1] for part in finishes]
        trade = _trader([links[partner] for partner in partners], *sizes, inbox)

    own = cells - side * probe.domains[0].grid.size
    domain, source = probe.domains[side], probe.domains[1 - side]
    patterns, scales = domain.patterns(own), list(probe.workload.scales(side).values())
    answer = domain.regridded(probe.workload.scales(1 - side), own, source, everywhere)
    for turn in probe.turns:
        steps = range(turn, turn + 1)
        fields = np.outer(synthetic.state(patterns, steps), scales)
        began = probe.begin(rank, turn)
        slot[:] = fields
        xxhash.xxh3_64_digest(slot.data)
        backup.sendall(slot.data)
        backup.recv(1)
        broker.send(b"p")
        broker.recv(1)
        if not probe.bundled:
            trade(pack @ fields)
        frame = finish @ inbox
        probe.spans[rank, turn] = began, time.monotonic()
        probe.end(turn)
        by_name = dict(zip(answer.scales, frame.T, strict=True))
        probe.wrong[rank] += answer.wrong_in(by_name.__getitem__, steps)


def run_broker(probe: Probe, machine: int) -> None:
    ranks = len(probe.cells)
    wards = [rank for rank in range(ranks) if probe.backup(rank) == ranks + machine]
    holder = probe.machine[probe.owner]
    partners, coming = np.unique(holder[probe.needed[machine]], return_counts=True)
    others = (ranks + partners).tolist() if probe.bundled else []
    links = probe.connect(ranks + machine, wards + others)
    local = [probe.local[rank][1] for rank in probe.members[machine]]

    def keep_copies(rank: int) -> None:
        copy = np.empty((len(probe.cells[rank]), probe.workload.fields))
        for _ in probe.turns:
            _receive(links[rank], copy)
            links[rank].send(b"k")

    def acknowledge(link: socket.socket) -> None:
        for _ in probe.turns:
            link.recv(1)
            link.send(b"k")

    def bundle() -> None:
        place = np.empty(len(holder), np.int64)
        place[probe.held[machine]] = range(len(probe.held[machine]))
        going = [probe.needed[p][holder[probe.needed[p]] == machine] for p in partners]
        pack = place[np.concatenate(going)]
        out = np.empty((len(pack), probe.workload.fields))
        sizes = [len(cells) for cells in going], coming.tolist()
        trade = _trader([links[other] for other in others], *sizes, probe.trays[machine])
        for _ in probe.turns:
            for link in local:
                link.recv(1)
            trade(probe.slabs[machine].take(pack, axis=0, out=out, mode="clip"))
            for link in local:
                link.send(b"k")

    with ThreadPoolExecutor(len(wards) + len(local)) as threads:
        tasks = [threads.submit(keep_copies, rank) for rank in wards]
        if probe.bundled:
            bundle()
        else:
            tasks += [threads.submit(acknowledge, link) for link in local]
        for task in tasks:
            task.result()


def _trader(
    links: list[socket.socket], going: list[int], coming: list[int], inbox: Floats
) -> Callable[[Floats], None]:
    """A function that sends each link its rows of an array, and fills `inbox` with theirs."""
    cuts, slots = np.cumsum([0, *going]).tolist(), np.split(inbox, np.cumsum(coming)[:-1])
    thread = ThreadPoolExecutor(1)
    may_block = max(going) * inbox[0].nbytes > _SOCKET_BUFFER

    def send(out: Floats) -> None:
        for link, start, stop in zip(links, cuts, cuts[1:], strict=False):
            link.sendall(out[start:stop].data)

    def trade(out: Floats) -> None:
        sending = thread.submit(send, out) if may_block else None
        if not sending:
            send(out)
        for link, slot in zip(links, slots, strict=True):
            _receive(link, slot)
        if sending:
            sending.result()

    return trade


def _receive(link: socket.socket, into: Floats) -> None:
    view = into.data.cast("B")
    while view:
        if not (count := link.recv_into(view, 0, socket.MSG_WAITALL)):
            raise EOFError
        view = view[count:]


def _weights(source: lattice.Lattice, target: lattice.Lattice) -> Any:
    def along(axis: int) -> Any:
        under, shares = lattice.shares(target[axis], source[axis], latitude=axis == 0)
        row, place = np.nonzero(shares)
        return sparse.csr_array((shares[row, place], (row, under[row, place])))

    return sparse.kron(along(0), along(1), "csr")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.floor", description=__doc__)
    Workload.add_options(parser)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    workload = Workload.chosen(options)
    workload.require_plain(parser, "delivery")
    probe = Probe(workload)
    for process in range(len(probe.cells) + len(probe.members)):
        probe.listeners[process] = socket.create_server(("127.0.0.1", 0), backlog=4096)
    if not fork_ranks(partial(work, probe), probe.listeners):
        sys.exit("FAILED: a process crashed")
    result = Result.of("floor", workload, probe.spans, int(probe.wrong.sum()))
    result.setup_s = None
    result.show(options.json)


if __name__ == "__main__":
    main()
