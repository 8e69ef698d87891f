"""The global sum, and the overhead that follows from the models' records."""

import ast
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import pytest

from gridlink.apps import demo
from gridlink.apps.demo.allreduce import Allreduce
from gridlink.apps.demo.ledger import Ledger
from gridlink.apps.demo.overhead import Overhead
from gridlink.apps.demo.scenario import MODELS, WORKSTATION, Scenario
from gridlink.apps.demo.summary import Summary
from tests.harness import PATIENCE


@pytest.mark.parametrize("group", ["atmosphere", "all"])
@pytest.mark.parametrize("hosts", [0, 1])
def test_a_sum_waits_for_its_last_member_and_gives_all_the_same(tmp_path, group, hosts):
    scenario = Scenario(ranks={"ocean": 3, "atmosphere": 23, "ice": 1}, machines=12)
    if hosts:
        with socket.create_server(("127.0.0.1", 0)) as taken:
            own = f"127.1.{taken.getsockname()[1] >> 8}.{taken.getsockname()[1] & 255}"
        scenario = scenario.spread_over([own] * 12)
    (tmp_path / "results").mkdir()
    places = scenario.places(group)

    def member(place):
        allreduce = Allreduce(scenario, group, place, tmp_path)
        allreduce.connect()
        time.sleep(0.1 * (place == places[-2]))
        return [allreduce.sum(place * turn) for turn in (1, 2)]

    with ThreadPoolExecutor(len(places)) as threads:
        sums = list(threads.map(member, places, timeout=PATIENCE))
    assert sums == [[sum(places), 2 * sum(places)]] * len(places)


def test_overhead_is_against_the_free_steps_of_the_slowest_model(tmp_path):
    scenario = Scenario(ranks=dict.fromkeys(MODELS, 2), machines=3, steps=24, step_seconds=1)
    free_steps = np.array([scenario.free_steps_after(step) for step in range(25)])
    assert free_steps.sum() == 12
    ended = 100 + 2.1 * np.arange(25) + 2.0 * (free_steps.cumsum() - free_steps)
    records = {name: Ledger(tmp_path).gather(scenario, name) for name in MODELS}
    for (name, some), seconds in zip(records.items(), (1.5, 2.0, 1.0), strict=True):
        some["started"], some["ended"], some["free"] = 100, ended, seconds * free_steps
        some["home"], some["cpu"], some["broker_cpu"] = name.encode(), 0.001, 0.01
    overhead = Overhead.of(scenario, records, range(24))
    assert overhead.free_seconds == pytest.approx(48)
    assert overhead.percent == pytest.approx(5)
    assert (overhead.rank_cpu_ms, overhead.broker_cpu_ms) == pytest.approx((6, 30))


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
    summary = Summary(**numbers | {"scenario": WORKSTATION, "checkpoint_ms": 24})
    assert "Why" not in summary.text()
    summary.overhead_percent = 30
    assert "disk: 24 ms a step" in summary.text() and "--step-seconds 2" in summary.text()
