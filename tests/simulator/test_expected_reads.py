"""A put tells far to expect the rank's next reads, whose gets then need no round trip."""

from math import inf

import pytest
from greenlet import getcurrent

from gridlink.broker.replication.far import FarHolder
from gridlink.broker.replication.grants import FarGrants
from gridlink.broker.replication.horizons_ahead import HorizonsAhead
from gridlink.broker.state.cursor import Cursor
from gridlink.client.calls.get_plan import GetPlan
from gridlink.wire import messages as m
from tests.simulator import faults, tracing
from tests.simulator.clock import Breach, sleep
from tests.simulator.mutations import around
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import (
    AIR,
    OCEAN,
    after,
    after_each,
    expect,
    far_holder,
    holding,
    one_way,
    play,
)

READ = 8


def steady(**settings):
    """The air puts and then gets, natively."""
    calm = {"waits": (True,), "timeouts": (None,), "hiccups": 0, "pace": 0.002}
    return one_way(**{"air": {"delivery": "bundled"}} | calm | settings)


def sent_by_the_air(world):
    sent = []

    def tap(end, message):
        if getattr(end.process, "key", None) == AIR:
            sent.append(message)

    world.network.taps.append(tap)
    return sent


def its_machine_is_lost_just_after_a_get(world):
    sent = sent_by_the_air(world)
    with holding(world, m.Receipts), holding(world, m.Noted, lambda _, noted: noted.time == READ):
        after(world, AIR, "get", READ, pause=True)
        assert not any(type(each) is m.ConfirmLife and each.time == READ for each in sent)
        faults.destroy_broker(world, "b4")
        faults.crash_rank(world, AIR, 0)
        sleep(1)


@around(Cursor, "expect")
def no_offer(real, cursor, time, life):
    cursor.passed(time), cursor.returned(time)


@around(Cursor, "expect")
def no_cursor(real, cursor, time, life):
    cursor.offer(time, life)


@pytest.mark.parametrize("mutation", [None, no_offer, no_cursor], ids=["sound", "offer", "cursor"])
def test_a_read_that_only_the_lost_machine_knew_of_comes_again_with_its_mark(mutation, monkeypatch):
    if mutation is None:
        play(steady(), its_machine_is_lost_just_after_a_get)
        return
    mutation(monkeypatch)
    with pytest.raises(Breach, match=r"^repeats"):
        play(steady(), its_machine_is_lost_just_after_a_get)


def test_a_frozen_consumer_holds_no_producer_for_an_expected_read_once_its_near_is_lost():
    def story(world):
        sent = sent_by_the_air(world)
        with holding(world, m.Receipts):
            ocean, air = after_each(world, (OCEAN, "put", READ), (AIR, "get", READ), pause=True)
            assert not any(type(each) is m.ConfirmLife and each.time == READ for each in sent)
            sleep(0.01)
            faults.destroy_broker(world, "b4")
            sleep(3)
        faults.destroy_broker(world, far_holder(world))  # Its credit is worked out anew.
        sleep(3)
        ocean.resume()
        after(world, OCEAN, "put", READ + 1)
        air.resume()

    play(steady(air={"delivery": "bundled", "max_behind": 1}, brokers=7), story)


@around(FarHolder, "_expected_elsewhere_for")
def joins_at_once(real, *_):
    return 0.0


@around(GetPlan, "renew")
def expected_for_ever(real, plan):
    plan.rank.expected_for = inf
    real(plan)


@pytest.mark.parametrize("mutation", [None, joins_at_once, expected_for_ever], ids=[*"012"])
def test_a_frozen_life_beside_its_replaced_near_begins_no_get_after_its_successor_has_joined(
    mutation, monkeypatch
):
    """It hears no news. The time for its get outlasts the failover, so the successor must wait."""

    def story(world):
        sent, near, frozen = sent_by_the_air(world), world.brokers["b4"], []

        def freeze_once_the_rows_have_come(rank, *event):
            if (rank.key, *event) == (AIR, "put", READ) and not frozen:
                sleep(0.02)
                frozen.append(rank), near.pause(), getcurrent().freeze()
                rank._get(INPUT, READ)  # Before its progress thread can end the plans' grant.

        world.watchers.append(freeze_once_the_rows_have_come)
        expect(lambda: frozen)
        assert [each.times for each in sent if type(each) is m.ExpectReads][-1] == [READ]
        [zombie] = frozen
        with holding(world, m.Message, lambda end, _: end.other.process in (near, zombie)):
            expect(lambda: near.card.holder not in world.placements()["b4"].holders)
            world.scenario.homes[AIR] = "b2"
            world.start_rank(AIR)
            after(world, AIR, "resumes", READ)
            zombie.resume()
            sleep(1)
        near.resume()

    monkeypatch.setattr(m, "EXPECTED_FOR", 5.0)
    if mutation is None:
        play(steady(), story)
        return
    mutation(monkeypatch)
    with pytest.raises(Breach, match=r"^zombie"):
        play(steady(), story)


@around(FarGrants, "expected_reads")
def granted_for_good(real, grants, session, call, last):
    real(grants, session, call, m.ANY)


@pytest.mark.parametrize("mutation", [None, granted_for_good], ids=["sound", "granted for good"])
def test_far_expects_no_read_beyond_the_horizon(mutation, monkeypatch):
    """The horizon is renewed only once a get is held at it."""

    @around(HorizonsAhead, "follow")
    def never(real, *_):
        pass

    @around(HorizonsAhead, "hold")
    def renew(real, horizons, session, call, again):
        real(horizons, session, call, again)
        horizons.renew()

    def script(world):
        world.network.taps.append(lambda _, sent: refusals.append(type(sent) is m.ReadsRefused))
        world.start()
        world.finish()

    never(monkeypatch), renew(monkeypatch)
    scenario, refusals = steady(traces=True, steps=80), []
    tracing.give(scenario, "air", "accept")
    if mutation is None:
        tracing.world_of(scenario).play(script)
        assert sum(refusals) == 1
    else:
        mutation(monkeypatch)
        with pytest.raises(Breach, match=r"^untraced"):
            tracing.world_of(scenario).play(script)
