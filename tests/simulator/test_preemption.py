"""A rank stops at each point of a commit or of a read in turn, while something else happens."""

from contextlib import contextmanager, nullcontext
from itertools import count
from unittest.mock import patch

import pytest

from gridlink.client.getting import ahead
from gridlink.client.getting.input import Input
from gridlink.wire import messages as m
from tests.simulator import faults, mutations
from tests.simulator import step_mutations as without
from tests.simulator.broker import Peer
from tests.simulator.clock import Breach, sleep
from tests.simulator.native import NativeSystem
from tests.simulator.port import Port
from tests.simulator.preemption import BUILD, CALLS, COMMIT, READ, freeze_at, interrupt_at
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import (
    AIR,
    HOME,
    OCEAN,
    after,
    expect,
    far_holder,
    holding,
    one_way,
    play,
)


def at_each_point(scenario, reach, within, meanwhile):
    """`reach` gives the rank, just before its call. Returns the places at which it stopped."""
    places = []

    def story(world):
        rank = reach(world)
        probe, done = freeze_at(rank, within, len(places)), []
        world.watchers.append(lambda who, *_: who is rank and done.append(who))
        expect(lambda: probe.place or done)
        rank.probe = None
        places.append(probe.place if not done else None)
        if places[-1]:
            meanwhile(world, rank)
        rank.resume()

    while not places or places[-1]:
        try:
            play(scenario, story)
        except Breach as breach:
            breach.add_note(f"at point {len(places) - 1}, in {places[-1:]}")
            raise
    return " ".join(places[:-1])


def near_seals(world, _):
    faults.destroy_broker(world, far_holder(world))
    sleep(2)


def near_dies(world, _):
    faults.destroy_broker(world, HOME)


def it_is_killed(world, rank):
    faults.crash_rank(world, rank.key, 0, differs=True)
    sleep(0.01)


def it_is_replaced(world, rank):
    faults.zombie(world, rank.key, 1, differs=True)
    sleep(1)


def its_machine_dies(world, rank):
    faults.destroy_broker(world, world.scenario.homes[rank.key])
    it_is_killed(world, rank)


def in_a_commit(meanwhile, **settings):
    """By then the air has dialled its lane, which Python serves."""

    def reach(world):
        return after(world, OCEAN, "put", 5)

    return at_each_point(one_way(steps=9, **settings), reach, COMMIT, meanwhile)


@pytest.fixture(params=["native", "general"])
def is_native(request, monkeypatch):
    if request.param == "general":
        without.no_usual_puts(monkeypatch)
    return request.param == "native"


@pytest.mark.parametrize(
    "meanwhile", [near_seals, near_dies, it_is_killed, it_is_replaced, its_machine_dies]
)
@pytest.mark.parametrize("settings", [{}, {"waits": (True,)}], ids=["any put", "a plain put"])
def test_a_rank_stops_anywhere_in_a_commit_and(meanwhile, settings, is_native):
    places = in_a_commit(meanwhile, **settings)
    assert "swap" in places and "ring" in places
    if settings:
        assert ("NativeSystem" in places) == is_native


@pytest.mark.parametrize(
    ("mutation", "meanwhile"),
    [
        (without.commit_looks_and_then_stores, near_seals),
        (without.seal_leaves_words_open, near_seals),
        (without.commit_trusts_a_dead_holder, near_dies),
    ],
    ids=["the swap", "the seal", "the look at the socket"],
)
def test_a_commit_is_lost_without(mutation, meanwhile, is_native, monkeypatch):
    mutation(monkeypatch)
    with pytest.raises(Breach, match=r"^unsaved"):
        in_a_commit(meanwhile, waits=(True,))


def a_successor_joins(world, zombie):
    """The zombie's get may return only if its successor is told that the read may be made."""
    told, reader = [], (*AIR, INPUT)

    def pause_when_told(rank, call, time):
        if call == "resumes" and not told:
            told.append(time)
            rank.pause()

    world.watchers.append(pause_when_told)
    world.start_rank(AIR)
    expect(lambda: told)
    zombie.resume()
    sleep(1)
    offered = world.ranks[AIR].link._inputs[INPUT].cursor.offered
    if told[0] in world.referee.made[reader] and told[0] >= offered:
        raise Breach("zombie", f"{zombie} has read {told[0]} after its successor joined")
    world.ranks[AIR].resume()


def its_near_seals(world, _):
    faults.destroy_broker(world, world.placements()["b4"].far.name)
    sleep(2)


def its_neighbour_goes_back(world, _):
    """Its checkpoint is a whole window earlier, so the line that is being read shows another."""
    faults.crash_rank(world, ("air", 1), 0)
    with holding(world, m.Delivery, lambda end, _: end.other.process.key == ("air", 1)) as held:
        expect(lambda: held)
        sleep(0.2)


@contextmanager
def without_news():
    """Neither a native call nor the thread that attends its puts sees what near has said."""

    def watch(system, wire, events, real=NativeSystem.watch):
        if wire.connection.segment is None:
            real(system, wire, events)

    with (
        patch.object(Port, "descriptors", lambda *_: ()),
        patch.object(NativeSystem, "watch", watch),
    ):
        yield


def in_a_read(meanwhile, delivery="bundled", time=3, news_is_late=True):
    def reach(world):
        air = after(world, AIR, "put", time, pause=True)
        sleep(1)
        air.resume()
        return air

    scenario = one_way(air={"delivery": delivery}, steps=max(6, time + 2))
    if meanwhile is its_neighbour_goes_back:
        air = {"delivery": delivery, "ranks": 2, "checkpoint_every": 8}
        scenario = one_way(air=air, steps=6, as_if_large=True)
        scenario.homes["air", 1] = scenario.homes[AIR]
    scenario.timeouts = (None,)
    # The news of that restart would end a native get. It may as well come only after the get.
    is_late = news_is_late and meanwhile is its_neighbour_goes_back
    with without_news() if is_late else nullcontext():
        return at_each_point(scenario, reach, READ, meanwhile)


IN_PLACE = 4
"""A read for which the model gives its own array."""


@pytest.fixture(params=["usual", "in place", "general"])
def time(request, monkeypatch):
    """Of a read that takes that way."""
    if request.param == "general":
        without.no_usual_gets(monkeypatch)
    return IN_PLACE if request.param == "in place" else 3


@pytest.mark.parametrize(
    "meanwhile",
    [a_successor_joins, its_near_seals, its_neighbour_goes_back, it_is_killed, its_machine_dies],
)
def test_a_rank_stops_anywhere_in_reading_the_board_and(meanwhile, time):
    places = in_a_read(meanwhile, time=time)
    assert all(step in places for step in ("await_rows", "frame", "is_intact", "swap"))
    assert ("NativeSystem" in places) == (Input.is_usual is not False)
    assert ("in place" in places) == (time == IN_PLACE)


@pytest.mark.parametrize("meanwhile", [a_successor_joins, its_machine_dies])
def test_a_rank_stops_anywhere_in_reading_its_packets_and(meanwhile, time):
    """The first reads were put before their lane was open. Three later, a read has the same way."""
    places = in_a_read(meanwhile, "direct", time + 3)
    assert "swap" in places and ("NativeSystem" in places) == (Input.is_usual is not False)


@pytest.mark.parametrize("meanwhile", [a_successor_joins, its_machine_dies])
@pytest.mark.parametrize("read", [3, IN_PLACE])
def test_so_it_may_in_one_of_its_first_reads_of_packets(meanwhile, read):
    assert "swap" in in_a_read(meanwhile, "direct", read)


@pytest.mark.parametrize("read", [3, IN_PLACE])
def test_the_news_of_a_restart_comes_anywhere_in_a_native_get(read):
    in_a_read(its_neighbour_goes_back, time=read, news_is_late=False)


def a_successor_reads_on(world, _):
    """For so long that every place in the inbox is written again."""
    world.start_rank(AIR)
    after(world, AIR, "get", 22)


@pytest.mark.parametrize("spared", [True, False])
def test_a_read_in_place_is_right_only_if_near_spares_its_bundles(spared, monkeypatch):
    def reach(world):
        return after(world, AIR, "put", IN_PLACE)

    scenario = one_way(air={"delivery": "bundled"}, steps=24, timeouts=(None,))
    if not spared:
        without.near_ignores_pins(monkeypatch)
    with nullcontext() if spared else pytest.raises(Breach, match=r"^wrong"):
        at_each_point(scenario, reach, BUILD, a_successor_reads_on)


def test_a_read_in_place_is_finished_though_near_drops_the_rank():
    """Begun again, it would raise with the model's array changed."""

    def is_dropped(world, rank):
        ends = [end.other for end in rank.ends]
        for peer in peers:
            if peer.segment and peer._end in ends:
                peer.close()
        a_successor_reads_on(world, rank)

    def reach(world):
        return after(world, AIR, "put", IN_PLACE)

    def listed(peer, *arguments, real=Peer.__init__):
        real(peer, *arguments), peers.append(peer)

    scenario, peers = one_way(air={"delivery": "bundled"}, steps=24, timeouts=(None,)), []
    with patch.object(Peer, "__init__", listed):
        at_each_point(scenario, reach, BUILD, is_dropped)


@pytest.mark.parametrize(
    ("mutation", "meanwhile", "breach"),
    [
        (without.get_ignores_its_word, a_successor_joins, "^zombie"),
        (mutations.leave_earlier_words_open, a_successor_joins, "^zombie"),
        (without.tag_is_not_read_again, its_neighbour_goes_back, "^wrong"),
    ],
    ids=["the note's swap", "the join's close", "the second look at the tag"],
)
def test_a_read_goes_wrong_without(mutation, meanwhile, breach, time, monkeypatch):
    mutation(monkeypatch)
    with pytest.raises(Breach, match=breach):
        in_a_read(meanwhile, time=time)


def in_building_ahead():
    def reach(world):
        air = after(world, AIR, "get", 2, pause=True)
        sleep(1)
        air.resume()
        return air

    air = {"delivery": "bundled", "ranks": 2, "checkpoint_every": 8}
    scenario = one_way(air=air, steps=6, as_if_large=True, builds_ahead=True)
    scenario.homes["air", 1] = scenario.homes[AIR]
    return at_each_point(scenario, reach, (ahead.build,), its_neighbour_goes_back)


def test_a_rank_stops_anywhere_in_building_a_frame_ahead():
    places = in_building_ahead()
    assert all(step in places for step in ("await_rows", "frame", "is_intact"))


def test_a_frame_built_ahead_goes_wrong_without_the_second_look_at_the_tag(monkeypatch):
    without.tag_is_not_read_again(monkeypatch)
    with pytest.raises(Breach, match=r"^wrong"):
        in_building_ahead()


@pytest.mark.parametrize("delivery", ["bundled", "direct"])
@pytest.mark.parametrize("durability", ["auto", "disk"])
def test_calls_are_interrupted_at_one_point_after_another(delivery, durability):
    """The air puts, gets and takes checkpoints. Each step is broken off a point later."""
    places = set()

    def story(world):
        air = after(world, AIR, "get", 1)
        for number in count():
            probe = interrupt_at(air, CALLS, number)
            expect(lambda: probe.place or not air.alive)  # noqa: B023
            places.add(probe.place)
            made = len(world.referee.made[*AIR, INPUT])
            expect(lambda: len(world.referee.made[*AIR, INPUT]) > made or not air.alive)  # noqa: B023
            if not air.alive:
                return

    air = {"delivery": delivery, "checkpoint_every": 3}
    play(one_way(air=air, run={"durability": durability}, steps=600, pace=0.02), story)
    assert len(places) > 60


@pytest.mark.parametrize("wait", [True, False])
def test_an_interrupt_does_not_hide_that_a_replay_differs(wait):
    """Each step of the replay is broken off a point later. The referee knows what was put."""
    steps, places = 260, set()

    def story(world):
        def arm(rank, call, time):
            if rank is world.ranks[OCEAN] and call == "put" and time < steps:
                probes.append(interrupt_at(rank, CALLS, time))

        probes = []
        after(world, OCEAN, "put", steps)
        faults.crash_rank(world, OCEAN, 0, differs=True)
        world.watchers.append(arm)
        expect(lambda: len(probes) == steps, 300)
        places.update(str(probe.place).partition(":")[0] for probe in probes)

    scenario = one_way(ocean={"checkpoint_every": 1000}, steps=steps + 2, pace=0.002)
    scenario.waits = (wait,)
    play(scenario, story)
    assert places & {"named", "Link._on_error"} and "None" in places, sorted(places)
