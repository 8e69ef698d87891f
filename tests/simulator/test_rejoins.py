"""A rank closes and joins again. No call that begins after that may act on the close."""

from contextlib import contextmanager, nullcontext, suppress

import pytest

from gridlink import EndOfStream, PeerLost, Timeout
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import INPUT, Scenario, component
from tests.simulator.scripting import AIR, ARCHIVE, OCEAN, expect, holding
from tests.simulator.world import World
from tests.support.simulator.regrid_workers import viewed


def play(story):
    """It begins after three steps."""

    def script(world):
        ocean, air = joined(world, OCEAN), joined(world, AIR)
        for time in range(3):
            result(ocean.put(time)), result(air.get(time))
        sleep(1)
        story(world, ocean, air)

    air = component(1, "ocean", produces=False, max_behind=2, delivery="bundled")
    run = RunSpec(components={"ocean": component(1), "air": air})
    World(Scenario(run, {OCEAN: "b3", AIR: "b5"}, brokers=7), 0, model=Puppet).play(script)


@contextmanager
def deposed(world, shard):
    """Its near holder is replaced, and neither that nor the other shard's hears of it."""
    blind = world.brokers["b3"], world.brokers["b5"]
    with holding(world, m.Update | m.Moved, lambda end, _: end.other.process in blind):
        faults.drain(world, shard)
        expect(lambda: (now := world.placements()[shard]).active and now.near.name != shard)
        yield


@pytest.mark.parametrize("moves", [False, True])
def test_a_reader_that_has_joined_again_holds_its_producer_before_the_news_comes(moves):
    def story(world, ocean, air):
        air.close()
        sleep(1)
        news = holding(world, m.Cursors, lambda _, cursors: not any(cursors.closed))
        moved = holding(world, m.Cursors, lambda end, _: end.process.name != "b5")
        with news, moved, deposed(world, "b5") if moves else nullcontext():
            air = joined(world, AIR)
            puts = ocean.put(*range(3, 10))
            sleep(0.8)
            assert not puts.done()
        assert result(air.get(*range(3, 10))) == [*range(3, 10)]

    play(story)


@pytest.mark.parametrize("moves", [False, True])
def test_a_rank_of_a_guest_is_back_only_once_its_producer_has_heard_so(moves):
    def script(world):
        ocean, guests = joined(world, OCEAN), [joined(world, ("guest", k)) for k in range(2)]
        result(ocean.put(0)), result(guests[0].get(0)), guests[0].close()
        reading = guests[1].get(*range(10))
        sleep(1)
        news = holding(world, m.Cursors, lambda _, sent: sent.origin == "b5" and not sent.closed[0])
        with deposed(world, "b5") if moves else nullcontext(), news:
            world.start_rank(("guest", 0))
            result(ocean.put(*range(1, 5)))
            sleep(0.8)
            assert not world.ranks["guest", 0].link
        expect(lambda: world.ranks["guest", 0].link)
        puts = ocean.put(*range(5, 10))
        sleep(0.8)
        assert not puts.done()
        assert result(world.ranks["guest", 0].get(*range(4, 10))) == [*range(4, 10)]
        result(reading)

    guest = component(2, "ocean", produces=False, max_behind=2, delivery="bundled")
    homes = {OCEAN: "b3", ("guest", 0): "b5", ("guest", 1): "b6"}
    scenario = Scenario(RunSpec(components={"ocean": component(1)}), homes, brokers=7, guest=guest)
    World(scenario, 0, model=Puppet).play(script)


@pytest.mark.parametrize("kind", [m.ConfirmEpoch, m.ConfirmEpochReply])
@pytest.mark.parametrize("crash", [False, True])
def test_a_get_learns_of_the_end_though_the_check_of_the_epoch_is_lost(kind, crash):
    def story(world, ocean, air):
        with holding(world, kind) as held:
            ocean.close()
            get = air.get(3)
            expect(lambda: held)
            faults.destroy_broker(world, "b3") if crash else faults.reset(world, held[0])
        with pytest.raises(EndOfStream):
            result(get)

    play(story)


@pytest.mark.parametrize("moves", [False, True])
def test_a_get_is_not_told_of_the_close_of_a_producer_that_has_joined_again(moves):
    def story(world, ocean, air):
        if moves:
            ocean.close()
        with deposed(world, "b3") if moves else holding(world, m.Refusal):
            if not moves:
                ocean.close()
            result(joined(world, OCEAN).put(3))
            get = air.get(3)
            sleep(0.8)
        assert result(get) == [3]

    play(story)


@pytest.mark.parametrize("hop", ["to a worker", "from a worker"])
def test_nor_is_it_through_regrid_workers(hop):
    def script(world):
        oceans = [joined(world, ("ocean", rank)) for rank in range(3)]
        archive = joined(world, ARCHIVE)
        for ocean in oceans:
            result(ocean.put(0))
        result(archive.get(0)), result(oceans[0].put(1, 2)), result(oceans[1].put(1, 2))
        sleep(1)
        last = hop == "from a worker"
        with holding(world, m.Refusal, lambda _, sent: (sent.shard == "b5") == last) as held:
            oceans[2].close()
            expect(lambda: held)
            result((again := joined(world, ("ocean", 2))).put(1))
            get = archive.get(1)
            sleep(0.8)
        assert result(get) == [1]
        again.close()
        with pytest.raises(EndOfStream):
            result(archive.get(2))

    World(viewed(), 0, model=Puppet).play(script)


@pytest.mark.parametrize("closed_for", [0, 1000])
def test_a_put_waits_for_a_closed_reader_for_lost_and_then_names_it(closed_for):
    def story(world, ocean, air):
        air.close()
        sleep(closed_for)
        puts, lost = ocean.put(*range(3, 10)), world.scenario.run.lost
        sleep(lost - 1)
        assert not puts.done()
        with pytest.raises(PeerLost, match="gridlink detach air") as raised:
            expect(puts.done, 5), puts.result()
        assert raised.value.component == "air"

    play(story)


@pytest.mark.parametrize("pause", [0.001, 1.0])
@pytest.mark.parametrize("latency", [0.03, 0.2])
def test_polls_learn_of_the_end_if_each_refusal_takes_longer_than_they_do(latency, pause):
    def polls(link):
        while True:
            with suppress(Timeout):
                return link.get(INPUT, 3, 0)
            sleep(pause * (1 + 8 * latency))

    def story(world, ocean, air):
        ocean.close()
        world.network.latency = lambda: latency
        expect((polling := air.begin(polls)).done, 60)
        assert isinstance(polling.exception(), EndOfStream)

    play(story)


def test_polls_that_go_on_after_the_end_are_as_short_as_ever_once_the_producer_is_back():
    def story(world, ocean, air):
        def polls(link):
            while True:
                began[0] = world.clock.now
                with suppress(Timeout, EndOfStream):
                    link.get(INPUT, 3, 0)
                sleep(0.5)

        began = [0]
        ocean.close()
        world.network.latency = lambda: 0.03
        air.begin(polls), sleep(30), joined(world, OCEAN)
        for _ in range(100):
            sleep(0.1)
            assert world.clock.now - began[0] < 1.5
        assert air.link._session.polls[INPUT].refusals < 4

    play(story)
