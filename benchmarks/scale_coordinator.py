"""The coordinator's work in a large run's start, checkpoint, stall, restart, end and next job.

The coordinator is the real one. Brokers are stand-ins that answer after a random delay, and the
clock is a model: it advances by the coordinator's own processor time, times `--slowness`, and by
`--send-us` for each system call that would send.
"""

import argparse
import gc
import heapq
import math
import random
import sys
import time
from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial
from itertools import count
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from gridlink.cluster.coordinator import Coordinator
from gridlink.cluster.metadata import unpack
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.config.fingerprint import fingerprint
from gridlink.config.spec import (
    MAIN_GRID,
    ComponentSpec,
    FieldSpec,
    InputSpec,
    OutputSpec,
    ReadField,
    RunSpec,
)
from gridlink.plan import codec
from gridlink.plan.footprint import COARSE, Footprint, Patch
from gridlink.plan.registration import Tally, squeeze
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.job import Exit, JobTerms, Machine, Orders, Process, Report
from gridlink.wire.records import ComponentRecord, Placement
from gridlink.wire.report import (
    Health,
    RankReport,
    Wait,
    WaitEdge,
    merge_wait_edges,
    thin_wait_edges,
)
from gridlink.wire.status import Status

_COMMIT_SECONDS = 0.02
_SUPERVISORS_SECONDS = 2.0
"""Over which the machines' supervisors speak, as a job starts or ends."""
_REPORT_SECONDS = 6.0
"""Between a supervisor's reports while all is well."""
_LONGEST_REST = 300.0
_NEEDED = 0.32
"""The share of the ocean's ranks that one of the atmosphere's needs, in the large dense demo."""
_HEALTH = Health(disk_free=1 << 40)


class World:
    """The coordinator's `Env` and `Store`."""

    def __init__(self, options: argparse.Namespace, keys: dict[str, bytes]) -> None:
        self._options, self.keys = options, keys
        self._now, self._order = 0.0, count()
        self._events: list[tuple[float, int, bool, Callable[[], None]]] = []
        self.outbox: dict[Any, list[tuple[Any, Body | None]]] = {}
        self.totals: Counter[str] = Counter()

    def now(self) -> float:
        return self._now

    def seeds(self) -> list[str]:
        return []

    def later(self, delay: float, action: Callable[[], None], charged: bool = True) -> None:
        heapq.heappush(self._events, (self._now + delay, next(self._order), charged, action))

    def work(self, _: str, job: Callable[[], Any], done: Callable[[Any], None], __: Any) -> None:
        self.later(_COMMIT_SECONDS, lambda: done(job()))

    def swap(self, guard: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        self.keys.update(writes)
        return True

    def run(self, title: str, is_done: Callable[[], bool]) -> None:
        usual = gc.get_threshold()
        gc.set_threshold(20_000)  # As in a broker.
        try:
            self._run(title, is_done)
        finally:
            gc.set_threshold(*usual)

    def _run(self, title: str, is_done: Callable[[], bool]) -> None:
        began, longest, self.totals = self._now, 0.0, Counter()
        while not is_done():
            if self._now - began - self.totals["busy"] > _LONGEST_REST:
                sys.exit(f"FAILED: the phase {title!r} does not end")
            due, _, charged, action = heapq.heappop(self._events)
            self._now, start = max(self._now, due), time.process_time()
            action()
            outbox, self.outbox = self.outbox, {}
            busy = charged * (time.process_time() - start) * self._options.slowness
            busy += len(outbox) * self._options.send_us * 1e-6
            self._now += busy
            self.totals.update(busy=busy, sends=len(outbox))
            longest = max(longest, busy)
            for broker, messages in outbox.items():
                self.later(0, partial(broker.receive, messages), charged=False)
        busy, sends, size = (self.totals[name] for name in ("busy", "sends", "bytes"))
        print(
            f"{title:14} {self._now - began:6.2f} s, busy for {busy:5.2f} s and at most "
            f"{longest:4.2f} at once, "
            f"{sends:7,} sends, {size / 1e6:6.1f} MB of records"
        )


class Broker:
    """With its ranks. It is the coordinator's `Peer`."""

    def __init__(self, world: World, spec: RunSpec, number: int, machines: int) -> None:
        self._world, self._run, self.name = world, fingerprint(spec), f"m{number}"
        life, share = random.getrandbits(62), f"{number}/{machines}"
        self.card = BrokerInfo(
            name=self.name, life=life, address=f"10.0.0.{number}:4", machine=self.name, share=share
        )
        self._component = ("ocean", "air")[number % 2]
        ranks = spec.components[self._component].ranks // (machines // 2)
        self._lives = dict.fromkeys(range(number // 2 * ranks, (number // 2 + 1) * ranks), 0)
        self._ready: set[tuple[str, int]] = set()
        self._components: dict[str, ComponentRecord] = {}
        self._has_reported, self._generation = False, 0
        self.serves = self.marked = False
        self._numbers, self._exit, self._is_asking = count(1), None, False
        self._orders: Orders | None = None
        self._starts: dict[tuple[str, int | None], int] = {}
        self._unclaimed: set[int] = set()
        self._wait_edges: list[WaitEdge] = []
        self._awaited: list[str] = []
        self.status: Status | None = None
        self.coordinator: Coordinator

    @property
    def can_plan(self) -> bool:
        states = [record.registration for record in self._components.values()]
        return self.serves and states == ["sealed", "sealed"]

    def send(self, message: Any, body: Body | None = None) -> None:
        self._world.outbox.setdefault(self, []).append((message, body))
        self._world.totals["bytes"] += len(body.data) if body else 0
        if isinstance(message, m.Update):
            self._world.totals["bytes"] += len(msgspec.msgpack.encode(message))

    def tell(self, message: Any, within: float = 0.0) -> None:
        self._world.later(
            within * random.random(), partial(self.coordinator.receive, self, message)
        )

    def start(self, coordinator: Coordinator) -> None:
        self.coordinator = coordinator
        self.tell(m.RegisterBroker(self.card, {}, _HEALTH, self._run))
        self._world.later(_SUPERVISORS_SECONDS * random.random(), self._report_often, False)
        self._beat()

    def exit(self, within: float = _SUPERVISORS_SECONDS) -> None:
        self._exit = Exit(status=0, is_ok=True)
        self.supervise(within)

    def supervise(self, within: float = 0.0) -> None:
        """As the launcher of a share, which has one report on its way at a time."""
        if self._is_asking:
            return
        report = Report(
            job=self.card.life,
            terms=JobTerms(3, share=self.card.share),
            homes=[((self._component, rank), [""]) for rank in self._lives],
            machines=[Machine("")],
            processes=[Process(*each, self._exit) for each in self._starts.items()],
        )
        known = (self._orders.version, self._orders.said_count) if self._orders else (0, 0)
        self._is_asking = True
        self.tell(m.Supervise(0, report, next(self._numbers), *known), within)

    def _report_often(self) -> None:
        self.supervise()
        self._world.later(_REPORT_SECONDS, self._report_often, charged=False)

    def _obey(self, orders: Orders) -> None:
        self._orders, self._is_asking = orders, False
        if orders.outcome:
            sys.exit(f"FAILED: {self.name}'s job has ended: {orders.outcome}")
        self._starts = {task.key: task.start for task in orders.tasks if task.state == "started"}
        if not orders.is_settled or (self._exit and not orders.is_done):
            self.supervise(0.2)

    @property
    def has_started(self) -> bool:
        return bool(self._starts)

    @property
    def has_restarted(self) -> bool:
        return self._component == "air" or min(self._starts.values(), default=0) > 1

    @property
    def has_ended(self) -> bool:
        return bool(self._orders and self._orders.is_done)

    def claim(self, within: float) -> None:
        self._unclaimed = set(self._lives)
        for rank in self._lives:
            self.tell(m.RegisterRank(rank, self._component, rank, self.name, 0, self._run), within)

    @property
    def claimed(self) -> bool:
        return not self._unclaimed

    def checkpoint(self) -> None:
        rank, life = next(iter(self._lives.items()))
        who = self._component, rank, life
        self.tell(m.CommitCheckpoint(0, *who, 1, self._lives, self._generation), 0.05)

    def stall(self, oceans: list[str], ranks: int) -> None:
        """Each rank of the air waits for its own part of the ocean's, which lie on these machines.

        With no machines, the stall is over.
        """
        self._wait_edges, self._awaited = [], oceans * (self._component == "air")
        if self.name in oceans:
            own = np.array(list(self._lives))
            needs = np.random.default_rng(own).random((ranks, len(own))) < _NEEDED
            edges = [
                WaitEdge("air.in", "get", 2, [r], own[row].tolist()) for r, row in enumerate(needs)
            ]
            edges = merge_wait_edges([edge for edge in edges if edge.blockers])
            self._wait_edges = thin_wait_edges(edges, self._rank_reports(), {"air.in": "ocean"})

    def receive(self, messages: list[tuple[Any, Body | None]]) -> None:
        for message, body in messages:
            if isinstance(message, m.RegisterRankReply):
                rank = message.ticket
                self._lives[rank], self._generation = message.life, message.generation
                if message.granted:
                    self._unclaimed.discard(rank)
                else:
                    claim = m.RegisterRank(
                        rank, self._component, rank, self.name, message.life, self._run
                    )
                    self.tell(claim)
            elif isinstance(message, m.CollectWaits):
                edges = [
                    replace(e, waiters=[*e.waiters], blockers=[*e.blockers])
                    for e in self._wait_edges
                ]
                self.tell(m.WaitReport(message.round, _HEALTH, self._rank_reports(), edges), 0.1)
            elif isinstance(message, m.GetStatusReply):
                self.status = message.status
            elif isinstance(message, m.SuperviseReply):
                self._obey(message.orders)
            elif isinstance(message, m.SyncPuts):
                asked = message.shard, message.epoch, message.number
                self.tell(m.PutsSynced(*asked, message.before, (message.epoch, 1)), 0.01)
            elif isinstance(message, m.Update):
                self._update(*_digest(message.records))
                if body and body.digest not in _digests:
                    _digests[body.digest] = _digest(unpack(body))
                if body:
                    self._update(*_digests[body.digest])
            elif isinstance(message, m.Failed):
                sys.exit(f"FAILED: {self.name} was refused: {message}")
            self.marked |= isinstance(message, m.CommitCheckpointReply)

    def _rank_reports(self) -> list[RankReport]:
        ranks = [RankReport(self._component, *each, 0) for each in self._lives.items()]
        for each in ranks if self.can_plan else ():
            each.registered = each.joined = True
            each.outputs, each.inputs, each.time = {"state": 2}, {"in": 2}, 1
            each.away, each.closed, each.ended = 0.0, bool(self._exit), bool(self._exit)
            each.wait = Wait(1, "get", "in", 2, 2.0, self._awaited) if self._awaited else None
        return ranks

    def _beat(self) -> None:
        self.tell(m.Heartbeat(_HEALTH, waiting=not self.can_plan))
        self._world.later(5, self._beat, charged=False)

    def _update(
        self, components: dict[str, ComponentRecord], placements: dict[int, list[Placement]]
    ) -> None:
        self._components |= components
        for placement in placements.get(self.card.life, ()):
            epoch = placement.shard, placement.epoch
            if not placement.active and epoch not in self._ready:
                self._ready.add(epoch)
                self.tell(m.Ready(*epoch, stored=False), 1)
            elif placement.active and placement.shard == self.name and not self.serves:
                self.serves = True
        own = self._components.get(self._component)
        if self.serves and own and own.shards and not self._has_reported:
            self._has_reported = True
            footprint = _footprint(self.name, self.card.machines)
            self.tell(m.ReportFootprint(self._component, self.name, footprint), 2)


_digests: dict[bytes, tuple[dict[str, ComponentRecord], dict[int, list[Placement]]]] = {}
"""All brokers share the work of reading a body."""


def _digest(
    records: dict[str, bytes],
) -> tuple[dict[str, ComponentRecord], dict[int, list[Placement]]]:
    """The components, and the placements by holder."""
    components, placements = {}, {}
    for key, value in records.items():
        if key.startswith("placement/"):
            placement = msgspec.msgpack.decode(value, type=Placement)
            for holder in placement.holders:
                placements.setdefault(holder.life, []).append(placement)
        elif key.startswith("component/"):
            record = msgspec.msgpack.decode(value, type=ComponentRecord)
            components[key.removeprefix("component/")] = record
    return components, placements


def _footprint(name: str, machines: int) -> bytes:
    """The two components each tile the globe."""
    draw, cover = random.Random(name), np.zeros((COARSE, 2 * COARSE), bool)
    side = math.isqrt(machines // 2 - 1) + 1
    row, column = (place * COARSE / side for place in divmod(int(name[1:]) // 2, side))
    rows = slice(int(row), int(row + COARSE / side) + 1)
    cover[rows, int(2 * column) : int(2 * (column + COARSE / side)) + 1] = True
    patch = Patch(("grid",), squeeze(cover), 0.01, Tally(9999, draw.getrandbits(63)), None, True)
    return codec.encode(Footprint({MAIN_GRID: patch}, {"state": 4_000_000}))


def job(options: argparse.Namespace, keys: dict[str, bytes], title: str) -> tuple[World, list[Any]]:
    outputs = {"state": OutputSpec(every=1, fields={"x": FieldSpec()})}

    def model(partner: str) -> ComponentSpec:
        fields = {
            "x": ReadField(source="x", method="bilinear" if options.dense else "conservative")
        }
        read = InputSpec(producer=partner, output="state", fields=fields, every=1)
        ranks = options.machines // 2 * options.ranks
        return ComponentSpec(
            ranks=ranks, outputs=outputs, inputs={"in": read}, checkpoint_every=1, command="model"
        )

    spec = RunSpec(components={"ocean": model("air"), "air": model("ocean")})
    world = World(options, keys)
    brokers = [Broker(world, spec, k, options.machines) for k in range(options.machines)]
    records = WriteBatcher(world, world, b"", dict(keys), lambda: None)
    coordinator = Coordinator(world, spec, brokers[0].card, records, terms={})
    for broker in brokers:
        world.later(random.random(), partial(broker.start, coordinator), charged=False)
    world.run(f"{title} start", _all_of(brokers, "has_started"))
    for broker in brokers:
        broker.claim(3)
    world.run("its set-up", _all_of(brokers, "can_plan"))
    return world, brokers


def _all_of(brokers: list[Broker], condition: str) -> Callable[[], bool]:
    left = list(brokers)

    def is_done() -> bool:
        while left and getattr(left[-1], condition):
            left.pop()
        return not left

    return is_done


def survey_a_stall(world: World, brokers: list[Broker], ranks: int) -> Status:
    """On a dense schedule, with so many ranks in each model."""
    for broker in brokers:
        broker.stall([each.name for each in brokers[::2]], ranks)
    asker, brokers[0].status = brokers[0], None
    asker.tell(m.GetStatus(1))
    world.run("a dense stall", lambda: asker.status is not None)
    for broker in brokers:
        broker.stall([], ranks)
    assert asker.status
    return asker.status


def main() -> None:
    prog = "python -m benchmarks.scale_coordinator"
    parser = argparse.ArgumentParser(prog=prog, description=__doc__)
    parser.add_argument("--machines", type=int, default=1000)
    parser.add_argument("--ranks", type=int, default=10, help="on each machine")
    parser.add_argument("--slowness", type=float, default=3)
    parser.add_argument("--send-us", type=float, default=100)
    parser.add_argument("--dense", action="store_true", help="every shard may need every other")
    options, keys = parser.parse_args(), {}
    if options.machines < 2 or options.machines % 2:
        parser.error("--machines must be even, since each of two models takes half")
    random.seed(0)
    world, brokers = job(options, keys, "first")
    next_job, rested = dict(keys), world.now() + 15
    world.run("15 s of rest", lambda: world.now() > rested)
    for broker in brokers:
        broker.checkpoint()
    world.run("checkpoint", _all_of(brokers, "marked"))
    told = world.now() + 2
    world.run("its news", lambda: world.now() > told)
    if options.dense:
        survey_a_stall(world, brokers, options.machines // 2 * options.ranks)
    brokers[0].tell(m.Restart(0, "ocean", 0, brokers[0].name, brokers[0].name))
    for broker in brokers[::2]:
        broker.supervise(0.1)
    world.run("restart", _all_of(brokers, "has_restarted"))
    for broker in brokers[::2]:
        broker.claim(1)
    world.run("its claims", _all_of(brokers, "claimed"))
    for broker in brokers:
        broker.exit()
    world.run("end", _all_of(brokers, "has_ended"))
    told = world.now() + 2
    world.run("its news", lambda: world.now() > told)
    world, brokers = job(options, next_job, "resumed")
    world.run("its claims", _all_of(brokers, "claimed"))


if __name__ == "__main__":
    main()
