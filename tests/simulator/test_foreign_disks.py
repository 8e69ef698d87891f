"""A broker comes back with the disk that another experiment has left under its name."""

import pytest

from gridlink.cluster import coordinator
from tests.simulator import faults
from tests.simulator.clock import Breach
from tests.simulator.foreign import crash_onto, disks_of_another_run
from tests.simulator.scripting import HOME, OCEAN, after, far_holder, one_way, play

SYNCED = one_way(run={"durability": "disk"})


def return_with_a_foreign_disk(victim, partner_is_away=False):
    disks, refusals = disks_of_another_run(SYNCED), []

    def story(world):
        after(world, OCEAN, "put", 3)
        name = victim(world)
        assert disks[name].content
        if partner_is_away:
            faults.pause(world, world.brokers[far_holder(world)], 4)
        crash_onto(world, name, disks[name], 0.1)
        refusals.extend(life.node.refusal for life in world.lives if life.disk is disks[name])

    play(SYNCED, story)
    return refusals


@pytest.mark.parametrize(
    ("victim", "partner_is_away"),
    [(lambda _: HOME, False), (lambda _: HOME, True), (far_holder, False)],
    ids=["near", "near, while far is frozen", "far, which is a seed"],
)
def test_a_foreign_disk_is_refused_and_left_as_it_is(victim, partner_is_away):
    [refusal] = return_with_a_foreign_disk(victim, partner_is_away)
    assert "belongs to another run" in refusal


def test_a_foreign_disk_that_is_let_in_is_found(monkeypatch):
    monkeypatch.setattr(coordinator, "why_foreign", lambda *_: "")
    monkeypatch.setattr(coordinator, "lacks_stop", lambda *_: False)
    monkeypatch.setattr(coordinator, "why_undone", lambda *_: "")
    with pytest.raises(Breach, match=r"^foreign"):
        return_with_a_foreign_disk(lambda _: HOME)
