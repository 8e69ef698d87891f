"""A rank's open files do not grow with its inputs, or with its readers' inputs."""

import os
import resource

import numpy as np
import pytest

import gridlink
from gridlink.client import direct
from gridlink.client.net import lanes
from tests.harness import PATIENCE, results, wait_until
from tests.support.stories import GRID, INDEX, globe

WIDE = globe(24, 12)


def run_file(inputs, ranks=1, levels=0):
    field = f"fields.x.levels = {levels}" if levels else 'fields = ["x"]'
    read = 'delivery = "direct"'
    return "\n".join(
        [
            'storage.durability = "memory"',
            f"[components.ocean]\nranks = {ranks}",
            *(f"outputs.o{k} = {{ every = 1, {field} }}" for k in range(inputs)),
            "[components.air]\nranks = 1",
            *(f'inputs.i{k} = {{ from = "ocean.o{k}", {read} }}' for k in range(inputs)),
        ]
    )


def open_files():
    return len(os.listdir("/proc/self/fd"))


def producer(inputs, ranks, steps):
    cells = np.array_split(WIDE.index, ranks)[int(os.environ["GRIDLINK_RANK"])]
    with gridlink.join("ocean", grid=WIDE, cells=cells) as link:
        for t in range(steps):
            for k in range(inputs):
                link.put(f"o{k}", t, {"x": cells + 1e3 * k + 1e6 * t})


def limited_reader(inputs, steps):
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    before, most = open_files(), 0
    with gridlink.join("air", grid=WIDE) as link:
        for t in range(steps):
            for k in range(inputs):
                frame = link.get(f"i{k}", t)
                np.testing.assert_allclose(frame["x"].data, WIDE.index + 1e3 * k + 1e6 * t)
            most = max(most, open_files())
    assert most - before < lanes.UNSHARED + 30


def test_a_reader_of_more_lanes_than_its_hard_limit_of_files_goes_on(story):
    run = story(run_file(inputs=90, ranks=12))
    producers = [run.spawn(producer, 90, 12, 6, rank=rank) for rank in range(12)]
    results([run.spawn(limited_reader, 90, 6), *producers])


class Exchange:
    """Both links are in this process, which counts the reads that the holders had to deliver."""

    def __init__(self, run, inputs, grid=GRID, levels=0):
        self.ocean, self.air = (
            run.link("ocean", grid=grid),
            run.link("air", grid=grid, cells=grid.index[1:]),
        )
        self.sources, self.t = [self.air._inputs[f"i{k}"] for k in range(inputs)], 0
        self._base = np.zeros((levels, 1, 1)) + grid.index if levels else 1.0 * grid.index

    def step(self, awaits=()):
        """Waits until the packets of the inputs in `awaits` have come."""
        for k in range(len(self.sources)):
            self.ocean.put(f"o{k}", self.t, {"x": self._base + 1e3 * k + self.t})
        wait_until(lambda: self.look() and all(self.sources[k]._direct.has(self.t) for k in awaits))
        for k in range(len(self.sources)):
            frame = self.air.get(f"i{k}", self.t, timeout=PATIENCE)
            np.testing.assert_allclose(frame["x"].data, self._base[..., 1:, :] + 1e3 * k + self.t)
        self.t += 1

    def look(self):
        for link in self.air, self.ocean:
            with link._turns:
                link._poller.wait(0)
        return True

    def routes(self):
        self.look()
        return sum(map(len, self.ocean._outputs["o0"]._sender.routes.values()))

    def connect(self, count):
        """Steps until the producer has that many routes."""
        wait_until(lambda: self.step() or self.routes() == count)


@pytest.fixture
def shared(monkeypatch):
    monkeypatch.setattr(lanes, "UNSHARED", 0)


def test_long_packets_on_one_connection_all_come_and_take_few_files(story, shared):
    inputs, levels = 24, direct.LEAST_IN_FILE // (8 * WIDE.index[1:].size) + 1
    exchange = Exchange(story(run_file(inputs, levels=levels)), inputs, WIDE, levels)
    before = open_files()
    exchange.connect(inputs)
    for _ in range(4):
        exchange.step(awaits=range(inputs))
    routes = [r for each in exchange.ocean._outputs["o0"]._sender.routes.values() for r in each]
    assert len({route.connection for route in routes}) == 1 and all(r.ring for r in routes)
    assert open_files() - before < 2 * inputs  # Memory files grow in ever longer mappings.


def test_a_lane_ends_alone_and_a_broken_connection_is_made_again(story, shared):
    exchange = Exchange(story(run_file(3)), 3)
    exchange.connect(3)
    with exchange.air._turns:
        exchange.sources[0]._forget_schedule()
    wait_until(lambda: exchange.routes() == 2)
    exchange.step(awaits=[1, 2])
    exchange.connect(3)
    exchange.step(awaits=range(3))
    with exchange.ocean._turns:
        sender = exchange.ocean._outputs["o0"]._sender
        sender.receive(sender.routes["o0"][0].connection, None, None)
    assert exchange.routes() == 0
    exchange.connect(3)
    exchange.step(awaits=range(3))


def test_the_holders_serve_the_partners_past_the_bound(story, monkeypatch):
    monkeypatch.setattr(lanes, "MOST_CONNECTIONS", 2)
    run = story(run_file(1, ranks=4))
    rows = [run.link("ocean", rank, cells=cells) for rank, cells in enumerate(INDEX)]
    air = run.link("air")
    for t in range(4):
        for link, cells in zip(rows, INDEX, strict=True):
            link.put("o0", t, {"x": 1.0 * cells + t})
        np.testing.assert_allclose(air.get("i0", t, timeout=PATIENCE)["x"].data, INDEX + t)
    assert len(air._session.lanes._lines) == 2
