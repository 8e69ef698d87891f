"""A guest dies just as a get returns, and its producer has no credit left."""

import pytest

from gridlink.cluster import walks
from gridlink.cluster.diagnosis import collector
from tests.simulator.clock import sleep
from tests.simulator.scenario import component
from tests.simulator.scripting import OCEAN, after, expect, one_way
from tests.simulator.world import World
from tests.support.simulator.guests import GUEST


def with_no_credit_to_spare():
    return one_way(
        guest=component(1, "ocean", produces=False, delivery="direct", max_behind=1),
        air={"max_behind": 1, "produces": False},
        steps=30,
        run={"lost": 15.0},
        timeouts=(None,),
    )


@pytest.mark.parametrize("later", [0.5, 0])
def test_a_guest_that_dies_as_its_get_returns_is_dropped(later):
    def script(world):
        world.start()
        after(world, OCEAN, "put", 2)
        world.start_rank(GUEST)
        guest = after(world, GUEST, "get", 8, pause=bool(later))
        if later:
            sleep(later)
        guest.kill()
        sleep(40)

    world = World(with_no_credit_to_spare(), 0).play(script)
    record = world.records("component/").components["guest"]
    assert record.detached, "40 s after its death, it still holds its producer"


def test_a_guest_that_is_back_before_a_long_survey_has_ended_is_kept(monkeypatch):
    condemned, back, diagnoses = set(), [], collector._diagnoses

    def slow(roots, groups, dead_guests, answers):
        condemned.update(dead_guests)
        while dead_guests and not back:
            yield walks.ITEMS_A_TURN
        return (yield from diagnoses(roots, groups, dead_guests, answers))

    def script(world):
        world.start()
        after(world, OCEAN, "put", 2)
        world.start_rank(GUEST)
        after(world, GUEST, "get", 8).kill()
        expect(lambda: condemned, 40)
        world.start_rank(GUEST)
        back.append(after(world, GUEST, "get", 12))
        after(world, GUEST, "get", 29)

    monkeypatch.setattr(collector, "_diagnoses", slow)
    World(with_no_credit_to_spare(), 0).play(script)
