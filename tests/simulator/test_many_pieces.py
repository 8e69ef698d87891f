"""However many pieces a shard keeps, no turn of its transfer handles more than a few of them."""

from unittest.mock import patch

import pytest

from gridlink.broker import epoch
from gridlink.broker.health import long_turns
from gridlink.broker.replication import state_transfer
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.broker import Broker
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect, far_holder, one_way, play

FEW, KEPT = 5, 60


def test_a_failover_copies_a_backlog_a_few_pieces_at_a_time():
    asked, thawed_in, sent, pools = [], [], [], []
    work, thaw = Broker.work, state_transfer.thaw

    def noting_pool(broker, pool, job, *rest):
        def run():
            pools.append(pool)
            try:
                return job()
            finally:
                pools.pop()

        work(broker, pool, run, *rest)

    def noting_thaw(*given):
        thawed_in.append(pools[-1] if pools else "turn")
        return thaw(*given)

    def story(world):
        def tap(_, message):
            if isinstance(message, m.GetBlobs):
                asked.append(len(message.digests))
            elif isinstance(message, m.BlobData) and message.shard == HOME:
                sent.append(message.digest)

        air = after(world, AIR, "get", 1, pause=True)
        after(world, OCEAN, "put", KEPT)
        world.network.taps.append(tap)
        faults.destroy_broker(world, far_holder(world))
        sleep(1)
        expect(lambda: world.placements()[HOME].active and len(sent) >= KEPT)
        air.resume()

    with (
        patch.object(epoch, "BLOBS_A_TURN", FEW, create=True),
        patch.object(state_transfer, "BLOBS_A_TURN", FEW, create=True),
        patch.object(epoch, "SHARED", 0),
        patch.object(state_transfer, "thaw", noting_thaw),
        patch.object(Broker, "work", noting_pool),
    ):
        play(one_way(air={"max_behind": 2 * KEPT}, steps=KEPT + 20, pace=0.02), story)
    assert max(asked) <= FEW
    assert thawed_in and "turn" not in thawed_in


@pytest.mark.parametrize("large", [False, True])
def test_a_broker_with_a_large_backlog_is_given_the_time_to_encode_it(large):
    def story(world):
        air = after(world, AIR, "get", 1, pause=True)
        after(world, OCEAN, "put", KEPT)
        sleep(3)
        epoch = world.placements()[HOME].epoch
        faults.pause(world, world.brokers[HOME], 3)
        sleep(5)
        assert (world.placements()[HOME].epoch == epoch) == large
        air.resume()

    with patch.object(long_turns, "PIECES_A_SECOND", KEPT // 3 if large else 10 * KEPT):
        play(one_way(air={"max_behind": 2 * KEPT}, steps=KEPT + 20, pace=0.02), story)
