"""A producer that puts faster than a holder adds up its time mean is held."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from gridlink.broker.epoch import ShardEpoch
from gridlink.client import admin
from tests.simulator.clock import sleep
from tests.simulator.scenario import OUTPUT, component
from tests.simulator.scripting import HOME, OCEAN, after, expect, one_way, play

COMPUTE = ShardEpoch.compute


@contextmanager
def folding_nothing(world, role):
    """Gives the ocean's stream on that holder."""
    slow, postponed = getattr(world.placements()[HOME], role), []

    def compute(epoch, pool, blobs, job, *rest):
        if epoch.context.me == slow and "_fold" in job.__qualname__:
            return postponed.append((epoch, pool, blobs, job, *rest))
        COMPUTE(epoch, pool, blobs, job, *rest)

    broker = world.brokers[slow.name]
    with patch.object(ShardEpoch, "compute", compute):
        yield broker.node.replicas[HOME].state.member(*OCEAN).streams[OUTPUT]
    broker.later(0, lambda: [COMPUTE(*call) for call in postponed])


@pytest.mark.parametrize(("role", "most"), [("near", 16), ("far", 16 + 8)])
def test_pieces_do_not_pile_up_before_a_slow_fold(role, most):
    def story(world):
        after(world, OCEAN, "put", 3)
        with folding_nothing(world, role) as stream:
            sleep(5)
            assert 8 < len(stream.feeds["archive.in"].unfolded) <= most

    play(one_way(archive={"every": 60}, steps=130, pace=0.02), story)


def test_the_backlog_of_a_guest_that_has_left_is_forgotten():
    """Each guest has keys of its own, so these would add up."""
    guest = "guest", 0

    def story(world):
        after(world, OCEAN, "put", 3)
        flow = world.brokers[HOME].node.replicas[HOME].role.flow
        with folding_nothing(world, "far"):
            world.start_rank(guest)
            expect(lambda: ("guest.in", 0) in flow._far_unfolded)
            world.ranks[guest].kill()
            admin.detach(world.folder, "guest")
        after(world, OCEAN, "put", 70)
        assert not flow._far_unfolded

    means = component(1, "ocean", produces=False, every=30, reduce="mean")
    play(one_way(archive={"reduce": "instant"}, guest=means, steps=80, pace=0.02), story)
