"""A machine that is lost long after a get repeats nothing, since far has the get's receipt."""

import pytest

from gridlink.broker.exchange.cursors import CursorReporter
from gridlink.client.getting.read_cursor import ReadCursor
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import AIR, after, expect, one_way, play, waiting_in_mpi


def machine_is_lost(world):
    faults.destroy_broker(world, world.placements()["b4"].near.name)
    faults.crash_rank(world, AIR, 0)


def power_is_cut(world):
    faults.power_cut(world, 1)


def resumed(fault, away=False, durability="auto"):
    """After its get of 3: where the air's next life begins, and whether that read is marked."""
    told = []

    def note(rank, call, time):
        if (rank.key, call) == (AIR, "resumes"):
            told.append((time, time < rank.link._inputs[INPUT].cursor.offered))

    def story(world):
        with waiting_in_mpi(world, AIR, "get", 3) as waiting:
            if away:
                after(world, AIR, "get", 0)
                faults.crash_broker(world, "b4", 60)
            expect(lambda: waiting)
            sleep(2 if away else 0.3)
            world.watchers.append(note)
            fault(world)
        expect(lambda: told, 60)

    play(one_way(run={"durability": durability}), story)
    return told[0]


def test_a_machine_that_is_lost_long_after_a_get_repeats_nothing():
    assert resumed(machine_is_lost) == (4, False)


def test_nor_does_a_rank_that_has_no_segment():
    assert resumed(lambda world: faults.crash_rank(world, AIR, 0), away=True) == (4, False)


def test_a_synced_shard_has_the_receipt_on_its_disks():
    assert resumed(power_is_cut, durability="disk")[0] == 4


@pytest.mark.parametrize("away", [False, True])
def test_without_the_receipt_the_read_comes_again_with_a_mark(away, monkeypatch):
    monkeypatch.setattr(CursorReporter, "pass_receipts", lambda _: None)
    monkeypatch.setattr(ReadCursor, "tell_receipt", lambda _: None)
    fault = (lambda world: faults.crash_rank(world, AIR, 0)) if away else machine_is_lost
    assert resumed(fault, away) == (3, True)


def test_a_synced_shard_repeats_one_read_at_most_though_the_receipt_is_late(monkeypatch):
    monkeypatch.setattr(CursorReporter, "pass_receipts", lambda _: None)

    def story(world):
        after(world, AIR, "get", 0, pause=True)
        sleep(1)
        world.ranks[AIR].resume()
        after(world, AIR, "get", 3)
        faults.power_cut(world, 1)

    play(one_way(run={"durability": "disk"}), story)
