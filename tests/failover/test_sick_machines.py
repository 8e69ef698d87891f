"""Real brokers and ranks on limited links, of which one is slow, or all are, or one is gone."""

import json
import subprocess
import sys

import pytest

from tests.harness import REPOSITORY
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.sick_run import NO_NAMESPACES


def story(name, path):
    etcd_or_skip()
    command = [sys.executable, "-m", "tests.support.launch.sick_run", name, path]
    done = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    if done.returncode == NO_NAMESPACES:
        pytest.skip("this needs the right to make network namespaces")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


@pytest.mark.parametrize("part", ["network", "processor"])
def test_a_slow_far_holder_is_named_and_left(tmp_path, part):
    seen = story(part, tmp_path)
    far = seen["far"]
    assert seen["slow"] == {far: part}
    assert seen["status"].startswith(f"Machine {far} (broker {far}) has a slow {part}")
    assert f"Machine {far} (broker {far}) has a slow {part}" in seen["report"]


def test_a_shard_that_leaves_a_slow_holder_serves_while_its_backlog_is_copied(tmp_path):
    story("backlog", tmp_path)
    logs = "".join(log.read_text() for log in tmp_path.glob("m*/logs/m?.log"))
    assert logs.index("shard m0 moves to") < logs.index("shard m0 has two copies of its backlog")


def test_nothing_moves_when_every_link_is_slow(tmp_path):
    seen = story("everyone", tmp_path)
    assert max(seen["puts"]) > 0.5
    assert (seen["moves"], seen["slow"]) == (0, {})


def test_a_few_lost_packets_on_an_idle_link_end_no_epoch(tmp_path):
    assert story("blinks", tmp_path) == {"logs": 6, "broken": 0}


def test_a_spare_does_not_wait_for_a_machine_whose_kernel_is_silent(tmp_path):
    """The run's `timeouts.lost` is so long that a spare which waited would fail the story."""
    assert story("destroyed", tmp_path)["stepping"]
