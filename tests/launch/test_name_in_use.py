"""A broker is started, in a folder of its own, under the name of one that the run has."""

import pytest

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, gridlink_command, wait_until
from tests.support.etcd.seeded import Seeded
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import HOSTS, token_file
from tests.support.stories import exchange, pair


@pytest.fixture
def seeded(start_run):
    etcd_or_skip()
    return Seeded(start_run(pair(), up=False))


def namesake(seeded, name):
    run = seeded.run
    return run.start(
        gridlink_command(
            *("broker", run.file, "--dir", run.path / f"second-{name}", "--name", name),
            *("--seeds", seeded.seeds, "--token-file", token_file(run)),
            *("--listen", HOSTS[3], "--machine", "other"),
        )
    )


def pids(seeded):
    brokers = admin.status(RunFolder(seeded.folder(0)), PATIENCE).brokers
    return {broker.name: broker.pid for broker in brokers if broker.state != "down"}


def test_it_is_refused_while_that_one_answers(seeded):
    with seeded.join("ocean") as ocean, seeded.join("air") as air:
        exchange(ocean, air, 0)
        wait_until(lambda: len(pids(seeded)) == 5)
        before = pids(seeded)
        for second in [namesake(seeded, name) for name in before]:
            assert second.wait() != 0 and "has that name" in second.output
        exchange(ocean, air, 10)
    assert pids(seeded) == before


@pytest.mark.parametrize("fate", ["kill", "pause"])
def test_it_takes_the_place_of_one_that_does_not(seeded, fate):
    wait_until(lambda: "m3" in pids(seeded))
    getattr(seeded.brokers[3], fate)()
    second = namesake(seeded, "m3")
    wait_until(lambda: pids(seeded).get("m3") == second.pid)


def test_one_that_wakes_and_has_lost_its_name_says_so(seeded):
    wait_until(lambda: "m3" in pids(seeded))
    (first := seeded.brokers[3]).pause()
    second = namesake(seeded, "m3")
    wait_until(lambda: pids(seeded).get("m3") == second.pid)
    first.resume()
    assert first.wait() != 0 and f"process {second.pid} on" in first.output
