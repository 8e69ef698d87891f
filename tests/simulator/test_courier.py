"""The courier carries the usual bundle, and never makes a read wait for a tick."""

from statistics import median
from unittest.mock import patch

import pytest

from gridlink.broker import node
from gridlink.broker.exchange.route_sender import RouteSender
from gridlink.errors import EndOfStream
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scripting import AIR, HOME, OCEAN, after, far_holder, one_way, play
from tests.simulator.world import World
from tests.support.simulator.bundled import three_to_two
from tests.support.simulator.listening import listen


def shares(world, first, last):
    """Of the bundles between these reads, those that couriers have sent, and landed."""

    def counts():
        each = [broker.courier.counts for broker in world.brokers.values()]
        return sum(c.sent for c in each), sum(c.landed for c in each)

    after(world, AIR, "get", first)
    before, bundles = counts(), listen(world, m.Bundle)
    after(world, AIR, "get", last)
    return [(now - then) / len(bundles) for now, then in zip(counts(), before, strict=True)]


@pytest.mark.parametrize("shard", [HOME, "b4"])
def test_it_carries_the_bundles_of_a_usual_run_and_again_after_a_failover(shard):
    def story(world):
        assert min(shares(world, 10, 30)) > 0.8
        faults.destroy_broker(world, world.placements()[shard].far.name)
        assert min(shares(world, 70, 90)) > 0.8

    play(three_to_two(), story)


def test_a_mean_is_sent_as_soon_as_its_last_put_is_committed():
    def story(world):
        after(world, AIR, "get", 5)
        commits, served = [], {}

        def tap(_, sent):
            if type(sent) is m.Committed:
                commits.append(world.clock.now)
            elif type(sent) is m.Bundle:  # The last of a read stands, since a tick may send a part.
                served[sent.time] = world.clock.now - max(commits, default=world.clock.now)

        world.network.taps.append(tap)
        for time in range(10, 35, 5):
            after(world, AIR, "get", time)
        assert len(served) >= 5 and median(served.values()) < node.TICK / 10

    play(three_to_two({"every": 5, "reduce": "mean"}, steps=32, pace=0.7), story)


def test_it_sends_no_put_that_has_overtaken_one_on_its_way_to_the_disks():
    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        result(ocean.put(0)), result(air.get(0))
        memory = world.brokers[far_holder(world)].node._context.memory
        budget, memory.budget, bundles = memory.budget, -1, listen(world, m.Bundle)
        sleep(0.5)
        world.disks[HOME].stuck = True
        ocean.put(1)
        sleep(0.2)
        memory.budget = budget
        ocean.kill()
        commits = listen(world, m.Committed)
        result(joined(world, OCEAN).put(2))
        sleep(0.2)
        assert commits and not bundles
        world.disks[HOME].stuck = False
        result(air.get(1)), result(air.get(2))

    World(one_way(air={"delivery": "bundled"}, hiccups=0), 0, model=Puppet).play(script)


def test_ranks_that_close_together_have_the_pulls_reviewed_once():
    def script(world):
        oceans = [joined(world, ("ocean", k)) for k in range(3)]
        airs = [joined(world, ("air", k)) for k in range(2)]
        for call in [ocean.put(0) for ocean in oceans] + [air.get(0) for air in airs]:
            result(call)
        sleep(1)
        real = RouteSender.reconsider
        with patch.object(RouteSender, "reconsider", autospec=True, side_effect=real) as reviews:
            for call in [ocean.begin(lambda link: link.close()) for ocean in oceans]:
                result(call)
            with pytest.raises(EndOfStream):
                result(airs[0].get(1))
        assert reviews.call_count == 1

    World(three_to_two(), 0, model=Puppet).play(script)
