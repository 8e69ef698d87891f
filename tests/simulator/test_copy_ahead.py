"""A shard that works and has a large backlog is copied to its next holder before it moves."""

import pytest

from gridlink.client import admin
from gridlink.cluster import backlogs
from gridlink.wire import messages as m
from tests.simulator import faults, nemesis, sickness
from tests.simulator.scripting import HOME, OCEAN, after, expect, far_holder, holding, one_way, play
from tests.simulator.test_large_runs import listen


@pytest.fixture(autouse=True)
def any_backlog_is_large(monkeypatch):
    monkeypatch.setattr(backlogs, "LARGE", 1)


def backlog(steps=60):
    """The air's reads are kept until its checkpoint."""
    return one_way(air={"checkpoint_every": 1000}, steps=steps, pace=0.3, hiccups=0)


def slow_far_holder(world):
    after(world, OCEAN, "put", 30)
    far, epoch = far_holder(world), world.placements()[HOME].epoch
    sickness.slow_links(world, [world.machine(far)], 50, rate=5e5)
    return far, epoch


def test_puts_wait_only_for_the_last_steps_when_a_slow_holder_is_left():
    def story(world):
        blobs = listen(world, m.BlobData)
        far, epoch = slow_far_holder(world)
        expect(lambda: far_holder(world) != far and world.whole())
        epochs = [blob.epoch for blob in blobs if blob.shard == HOME]
        assert epochs.count(epoch) >= 30 and epochs.count(epoch + 1) <= 3

    play(backlog(), story)


def test_a_copy_that_never_ends_does_not_keep_a_drain_waiting(monkeypatch):
    monkeypatch.setattr(backlogs, "PATIENCE", 3.0)

    def story(world):
        after(world, OCEAN, "put", 10)
        with holding(world, m.BlobList, lambda *_: True) as held:
            admin.drain(world.folder, HOME, timeout=15)
            assert held

    play(backlog(), story)


def test_a_holder_that_dies_during_the_copy_is_replaced_at_once():
    def story(world):
        with holding(world, m.BlobList, lambda _, sent: sent.shard == HOME) as held:
            far, _ = slow_far_holder(world)
            expect(lambda: held)
            faults.destroy_broker(world, far)
            expect(lambda: far_holder(world) != far, 2)

    play(backlog(), story)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("source", [nemesis, sickness])
def test_faults_are_survived_while_shards_are_copied_ahead(source, seed):
    assert source.simulate(seed).referee.results
