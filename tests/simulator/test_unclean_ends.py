"""Random unclean ends, and what the simulated disk keeps of bytes that were never synced."""

from contextlib import suppress
from random import Random

import pytest

from gridlink.client import link
from gridlink.cluster.finality import Finality
from gridlink.wire import messages as m
from gridlink.wire.records import Mark
from tests.simulator import unclean
from tests.simulator.clock import Breach
from tests.simulator.media import Disk
from tests.simulator.mutations import around


@around(Finality, "after")
def checkpoints_wait_for_no_source(real, finality, peer, request, then):
    real(finality, peer, request, then) if isinstance(request, m.AwaitDisks) else then()


def closes_wait_for_no_disk(monkeypatch):
    monkeypatch.setattr(link, "await_disks", lambda *_, **__: None)


@pytest.mark.parametrize("seed", range(16))
def test_they_break_no_promise(seed):
    """See one with: python -m tests.simulator --first SEED --trace --unclean"""
    unclean.simulate(seed)


@pytest.mark.parametrize("mutation", [checkpoints_wait_for_no_source, closes_wait_for_no_disk])
def test_they_find_a_missing_rule(mutation, monkeypatch):
    mutation(monkeypatch)
    with pytest.raises(Breach, match=r"^(lost|replaced|wrong)"):
        for seed in range(200):
            unclean.simulate(seed)


def test_a_power_cut_keeps_synced_blocks_and_any_of_the_others():
    synced, blocks, outcomes = b"s" * 16, [b"a" * 16, b"b" * 16], set()
    for seed in range(400):
        disk = Disk(Random(seed))
        disk.write("b0", 1, 0, [synced])
        disk.tearing = True
        with suppress(OSError):
            disk.write("b0", 1, 16, blocks)
            continue
        if disk.content["b0", 1] == synced + b"".join(blocks):
            disk.lose_power()
            left = disk.content["b0", 1]
            assert left.startswith(synced)
            outcomes.add(tuple(block in left for block in blocks))
    assert len(outcomes) == 4


def test_a_power_cut_sets_a_mark_back_no_further_than_its_last_sync():
    def left(seed):
        disk = Disk(Random(seed))
        for number in range(1, 5):
            disk.marks.write("b0", Mark(1, 1, number, 0), sync=number == 2)
        disk.lose_power()
        return disk.marks.read()["b0"].number

    assert set(map(left, range(40))) == {2, 3, 4}
