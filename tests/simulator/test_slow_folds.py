"""A producer that puts faster than a holder adds up its time mean is held."""

from unittest.mock import patch

import pytest

from gridlink.broker.epoch import ShardEpoch
from tests.simulator.clock import sleep
from tests.simulator.scenario import OUTPUT
from tests.simulator.scripting import HOME, OCEAN, after, one_way, play

COMPUTE = ShardEpoch.compute


@pytest.mark.parametrize(("role", "most"), [("near", 16), ("far", 16 + 8)])
def test_pieces_do_not_pile_up_before_a_slow_fold(role, most):
    def story(world):
        after(world, OCEAN, "put", 3)
        slow, postponed = getattr(world.placements()[HOME], role), []

        def compute(epoch, pool, blobs, job, *rest):
            if epoch.context.me == slow and "_fold" in job.__qualname__:
                return postponed.append((epoch, pool, blobs, job, *rest))
            COMPUTE(epoch, pool, blobs, job, *rest)

        broker = world.brokers[slow.name]
        with patch.object(ShardEpoch, "compute", compute):
            sleep(5)
        feeds = broker.node.replicas[HOME].state.member(*OCEAN).streams[OUTPUT].feeds
        assert 8 < len(feeds["archive.in"].unfolded) <= most
        broker.later(0, lambda: [COMPUTE(*call) for call in postponed])

    play(one_way(archive={"every": 60}, steps=130, pace=0.02), story)
