"""The benchmarks across machines run, in namespaces. Their speed is not judged here."""

import json
import math
import shutil
import subprocess
import sys

import pytest

from tests.harness import PATIENCE, REPOSITORY


@pytest.fixture
def measure(tmp_path):
    if not all(map(shutil.which, ["ip", "nft", "nsenter", "etcd"])):
        pytest.skip("needs iproute2, nftables and etcd")
    if subprocess.run(["unshare", "--net", "--pid", "--fork", "true"]).returncode:
        pytest.skip("needs the right to make namespaces")

    def run(words):
        done = subprocess.run(
            [
                *("unshare", "--pid", "--kill-child", "--mount-proc", sys.executable),
                *("-m", "benchmarks.scale_namespaces", "--dir", tmp_path, *words.split()),
            ],
            cwd=REPOSITORY,
            capture_output=True,
            text=True,
            timeout=2 * PATIENCE,
        )
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)["runs"][0]

    return run


def test_a_spare_replaces_a_machine_that_the_demo_loses(measure):
    demo = "--size large --fraction 0.001 --exchanges 4 --steps 48 --step-seconds 0.5"
    found = measure(f"5 demo --spare --lose 3 --idle-seconds 1 {demo}")
    assert found["ranks_restarted"] > 0
    assert found["checked_values"] > found["wrong_values"] == 0


def test_overhead_is_measured_when_machines_run_their_shares(measure):
    found = measure(
        "4 demo --fraction 0.008 --exchanges 12 --steps 8 --step-seconds 0.02 --one-job"
    )
    assert found["checked_values"] > found["wrong_values"] == 0
    for arm in ("overhead", "null", "known"):
        assert all(map(math.isfinite, found[f"{arm}_percent_margin_0.02s"]))


def test_the_demo_checks_bilinear_frames_too(measure):
    found = measure("3 demo --fraction 0.006 --layouts bilinear --exchanges 2 --steps 0 --one-job")
    assert found["checked_values"] > found["wrong_values"] == 0


def test_the_floor_is_spread_over_hosts(measure):
    grids = "--ocean-grid 50x28 --atmosphere-grid 12x9 --steps 2 --seconds 0.1"
    found = measure(f"5 floor --ocean-ranks 3 --atmosphere-ranks 4 --ranks-per-machine 2 {grids}")
    assert min(found["exchange_p50_p99_ms"]) > 0


def test_the_network_is_probed_in_one_hop_and_two(measure):
    found = measure("6 network one-hop two-hop --turns 3 --seconds 0.1 --bytes 1000")
    assert min(found["one-hop_slowest_machine_p50_worst_ms"]) > 0
    assert min(found["two-hop_slowest_machine_p50_worst_ms"]) > 0
