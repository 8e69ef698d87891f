"""The global sum, and the overhead that follows from the models' records."""

import ast
import math
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import msgspec
import numpy as np
import pytest

from gridlink.apps import demo
from gridlink.apps.demo import rounds
from gridlink.apps.demo.allreduce import Allreduce
from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.model import Model
from gridlink.apps.demo.overhead import Estimate, Overhead, ProcessorTime
from gridlink.apps.demo.scenario import MODELS, WORKSTATION, Scenario
from gridlink.apps.demo.summary import Summary
from tests.harness import PATIENCE

SCENARIO = Scenario(ranks=dict.fromkeys(MODELS, 2), machines=3, steps=48, step_seconds=1)


def in_every_rank(scenario, directory, member):
    (directory / "results").mkdir()
    ranks = [(name, rank) for name in MODELS for rank in range(scenario.ranks[name])]

    def run(who):
        return member(Allreduce(scenario, *who, directory), *who)

    with ThreadPoolExecutor(len(ranks)) as threads:
        return list(threads.map(run, ranks, timeout=PATIENCE))


@pytest.mark.parametrize("hosts", [0, 1])
def test_a_sum_waits_for_its_last_member_and_gives_all_the_same(tmp_path, hosts):
    scenario = Scenario(ranks={"ocean": 3, "atmosphere": 23, "ice": 1}, machines=12)
    if hosts:
        with socket.create_server(("127.0.0.1", 0)) as taken:
            own = f"127.1.{taken.getsockname()[1] >> 8}.{taken.getsockname()[1] & 255}"
        scenario = scenario.spread_over([own] * 12)

    def member(allreduce, name, rank):
        place = scenario.places(name)[rank]
        own = allreduce.sum(place)
        allreduce.widen()
        time.sleep(0.1 * (place == 24))
        return own, allreduce.sum(place), allreduce.sum(2 * place)

    assert in_every_rank(scenario, tmp_path, member) == [
        (sum(scenario.places(name)), 351, 702) for name in MODELS for _ in scenario.places(name)
    ]


@pytest.mark.parametrize("leaver", MODELS)
def test_when_a_model_leaves_the_sum_the_others_learn_it_once_and_go_on(tmp_path, leaver):
    def member(allreduce, name, rank):
        allreduce.widen()
        assert allreduce.sum(1) == 6
        return name == leaver or (math.isnan(allreduce.sum(1)) and allreduce.sum(1) == 2)

    assert all(in_every_rank(SCENARIO, tmp_path, member))


class Scripted(Model):
    """A rank whose steps take no time, and are said to take a drifting second or so.

    A coupled step takes 3% more. A checkpoint slows the next three steps by 8%, of whatever kind.
    """

    def __init__(self, record):
        self._scenario, self._record, self._rank = SCENARIO, record, 0
        self._sum = self._meter = self
        self._at_rest, self._measuring, self._is_first_here = [], True, True
        self._step = self._summed_at = self.completed = 0
        self._owed = []
        self.own_code = nullcontext

    def _exchange(self, link, step):
        self._owed = [0.03 + sum(self._owed[:1]), *self._owed[1:], *[0.08] * 3 * (step % 12 == 0)]

    def _advance(self, seconds, again):
        self._paid = self._owed.pop(0) if self._owed else 0
        self.completed += (seconds + self._paid) * (1 + self._record["rounds"] // 3 / 10)
        return 1000 if again else 990

    def lap(self):
        return 0, 0.01 + self._paid, 0

    def sum(self, value):
        return value


def test_work_that_coupled_steps_leave_behind_is_theirs_and_drift_cancels(tmp_path):
    records = {name: Ledger(tmp_path).gather(SCENARIO, name) for name in MODELS}
    rank, steps = Scripted(records["ocean"][0, ...]), range(1, 49)
    for number in range(12):
        rank._round(None, number)
    overhead = Overhead.of(SCENARIO, records, steps)
    assert (overhead.steps, overhead.free_step_seconds) == pytest.approx((48, 1.15))
    assert overhead.percent.mean == pytest.approx(3 + 3 * 8 / 12)
    assert overhead.null_percent == pytest.approx((0, 0), abs=1e-9)
    assert overhead.known_percent == pytest.approx((2, 0), abs=1e-9)
    assert overhead.lost_work_percent == pytest.approx((1, 0), abs=1e-9)
    assert ProcessorTime.of(SCENARIO, records, steps) == pytest.approx((0, 60, 0, 10))
    assert Overhead.of(SCENARIO, records, range(2, 11)).steps == 4


def test_processor_time_counts_each_rank_and_each_broker_once(tmp_path):
    records = {name: Ledger(tmp_path).gather(SCENARIO, name) for name in MODELS}
    for name, some in records.items():
        some["home"], some["coupled"]["cpu"] = name.encode(), (0.001, 0.01, 0)
    assert ProcessorTime.of(SCENARIO, records, range(1, 49))[:2] == pytest.approx((6, 30))


def test_every_arm_comes_at_every_place_in_a_round():
    assert len({tuple(rounds.order(number)) for number in range(200)}) == 24


def test_an_interval_holds_the_truth_95_times_in_100_though_checkpoints_cost_far_more():
    draw, checkpoints = np.random.default_rng(0), np.arange(24) % 3 == 2
    runs = draw.normal(0.01 + 0.3 * checkpoints, 0.01 + 0.03 * checkpoints, (2000, 24))
    means, margins = np.array([Estimate.of(run, np.ones(24), checkpoints) for run in runs]).T
    assert np.mean(abs(means - 11) < margins) == pytest.approx(0.95, abs=0.015)


def test_the_models_import_only_the_public_api_so_that_they_can_drive_any_release():
    folder, unread, read = Path(demo.__file__).parent, {"__main__"}, set()
    while unread:
        read.add(name := unread.pop())
        for node in ast.parse((folder / f"{name}.py").read_text()).body:
            if isinstance(node, ast.ImportFrom) and node.module.startswith("gridlink."):
                assert node.module.startswith(("gridlink.apps.demo", "gridlink.errors")), name
                named = [node.module.split(".")[-1], *(each.name for each in node.names)]
                unread |= {each for each in named if (folder / f"{each}.py").exists()} - read
    assert {"model", "ledger", "world"} < read


def test_a_large_overhead_on_one_host_comes_with_its_reasons():
    numbers = {field.name: 1.0 for field in msgspec.structs.fields(Summary)}
    numbers |= dict.fromkeys(["null_percent", "known_percent", "lost_work_percent"], (1.0, 1.0))
    summary = Summary(**numbers | {"scenario": WORKSTATION, "checkpoint_ms": 24})
    assert "Why" not in summary.text()
    summary.overhead_percent = 30
    assert "disk: 24 ms a step" in summary.text() and "--step-seconds 2" in summary.text()
