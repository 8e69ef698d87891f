"""What two shards say to each other in a step, and when."""

from collections import Counter
from itertools import count

import numpy as np
import pytest

from gridlink.broker.exchange.read_server import WINDOW
from gridlink.client import direct
from gridlink.client.getting.input import Input
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.rank import Rank
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, Geometry, Scenario, component
from tests.simulator.scripting import (
    AIR,
    OCEAN,
    after,
    expect,
    holding,
    one_way,
    play,
    waiting_in_mpi,
)
from tests.simulator.world import World
from tests.support.plan.exchange import globe

STEP, STEPS, RANKS = 2.0, 12, 3
STEADY = range(3, STEPS - 1)


def coupled(ranks):
    pairs = [("ocean", "air"), ("air", "ocean")]
    run = RunSpec(components={a: component(ranks, b, delivery="bundled") for a, b in pairs})
    homes = {(a, r): f"b{3 + k}" for k, (a, _) in enumerate(pairs) for r in range(ranks)}
    return Scenario(run, homes, brokers=5, steps=STEPS)


@pytest.fixture
def in_step(monkeypatch):
    """Plays two coupled models whose ranks end each step `spread` apart. Lists what was sent."""

    def run(spread, story=lambda world: None):
        def step_through(rank):
            link, referee = rank.link, rank._referee
            for time in range(STEPS):
                sleep(STEP * (time + 3) + spread * rank.key[1] - rank._world.clock.now)
                piece = *rank.key, time
                link.put(OUTPUT, time, {FIELD: referee.offers(piece, 0)})
                referee.acknowledged(piece, 0, True, rank.generation)
                referee.asked[*rank.key, INPUT] = time
                referee.got((*rank.key, INPUT), time, link.get(INPUT, time), rank.generation)

        def script(world):
            world.network.taps.append(lambda _, message: sent.append((world.clock.now, message)))
            story(world)

        monkeypatch.setattr(Rank, "_step_through", step_through)
        sent = []
        play(coupled(RANKS), script)
        return [(divmod(when - 3 * STEP, STEP), message) for when, message in sent]

    return run


def test_cursors_and_pulls_go_once_for_all_ranks_when_the_last_has_put(in_step):
    spread, counts = 0.03, Counter()
    for (step, into_step), message in in_step(spread):
        if step in STEADY and isinstance(message, m.Cursors | m.Pull):
            counts[type(message), step] += 1
            assert into_step > spread * (RANKS - 1)
    assert counts and max(counts.values()) == 2  # one for each way


def test_a_usual_step_logs_nothing_but_receipts(in_step):
    counts = Counter(type(message) for (step, _), message in in_step(0.03) if step in STEADY)
    puts = 2 * RANKS * len(STEADY)
    assert [counts[kind] for kind in (m.Put, m.Stored)] == [puts] * 2
    assert counts[m.Committed] == counts[m.Bundle] == 2 * len(STEADY)  # The last rank rings.
    assert counts[m.ExpectReads] == puts and counts[m.LogEntry] == counts[m.Receipts]
    assert not counts[m.ConfirmLife] and not counts[m.Okay]
    assert counts[m.Receipts] <= 2 * 2 * len(STEADY)  # A tick may fall among a shard's gets.
    assert not any(counts[kind] for kind in (m.Get, m.ReadDone, m.RequestCredit, m.Timed))


@pytest.mark.parametrize("delivery", ["bundled", "direct"])
def test_gets_take_the_usual_way_and_take_it_again_after_a_failover(delivery, monkeypatch):
    def fetch(flow, time, *rest, real=Input.fetch):
        if flow.coupling.consumer == "air":
            general.add(time)
        return real(flow, time, *rest)

    def story(world):
        after(world, AIR, "get", 10)
        faults.destroy_broker(world, world.placements()["b4"].far.name)

    general = set()
    monkeypatch.setattr(Input, "fetch", fetch)
    play(
        one_way(air={"delivery": delivery}, steps=30, timeouts=(None,), hiccups=0, pace=0.02), story
    )
    # A producer may be `max_behind` ahead by the time that its lane is dialled.
    assert general & {11, 12} and not general & {*range(6, 11), *range(20, 30)}


def test_a_rank_over_land_pulls_nothing_for_the_others_as_it_runs_ahead(monkeypatch):
    def step_through(rank):
        link, pace = rank.link, 0.7 * STEP if rank.key == ("air", 1) else STEP
        for time in count():
            sleep(3 * STEP + pace * time - rank._world.clock.now)
            link.put(OUTPUT, time, {FIELD: np.zeros(link.cell_shapes[""])})
            link.get(INPUT, time)

    def note(_, message):
        if isinstance(message, m.Pull) and (step := world.clock.now // STEP - 3) in STEADY:
            pulls.extend(time - step for time in message.times)

    def script(world):
        world.network.taps.append(note)
        world.start()
        sleep(STEP * (STEPS + 3))

    half_land = globe(2, 1, np.array([[True, False]]))
    monkeypatch.setattr(Rank, "_step_through", step_through)
    monkeypatch.setattr(Geometry, "grid", lambda *_: half_land)
    monkeypatch.setattr(Geometry, "cells", lambda *place: np.array(place[-1:]))
    world, pulls = World(coupled(ranks=2), seed=0), []
    world.play(script)
    assert len(pulls) == 2 * len(STEADY) and max(pulls) <= WINDOW


@pytest.mark.parametrize("late", [0.05, 0.5])
def test_an_ask_that_crosses_its_delivery_makes_no_second_pull(in_step, late):
    def story(world):
        sleep(STEP * (STEADY[0] + 3) - 0.1 - world.clock.now)
        with holding(world, m.Get) as asks:
            with holding(world, m.Bundle):
                sleep(0.7)
            sleep(late)
        assert asks

    sent = in_step(0, story)
    bundles = Counter(message.time for _, message in sent if isinstance(message, m.Bundle))
    assert [bundles[time] for time in STEADY] == [2] * len(STEADY)


@pytest.mark.parametrize(("spread", "split"), [(0.1, False), (0.8, True)])
def test_a_bundle_is_split_only_for_a_rank_that_has_waited_long(in_step, spread, split):
    bundles = [message for _, message in in_step(spread) if isinstance(message, m.Bundle)]
    assert any(bundle.ranks is not None for bundle in bundles if bundle.time in STEADY) == split


@pytest.mark.parametrize(
    ("ranks", "held", "asks"), [(1, 1.5, True), (384, 1.5, False), (100_000, 2.5, True)]
)
def test_gets_of_a_large_model_wait_longer_before_they_burden_the_holders(
    ranks, held, asks, monkeypatch
):
    gets = []

    def note(end, message):
        if isinstance(message, m.Get) and end.process.key == AIR:
            gets.append(message)

    def story(world):
        after(world, AIR, "get", 8)
        world.network.taps.append(note)
        with waiting_in_mpi(world, OCEAN, "put", 14) as waiting:
            expect(lambda: waiting)
            sleep(held)
        after(world, AIR, "get", 15)
        assert bool(gets) == asks

    monkeypatch.setattr(direct, "RANKS_A_PATIENCE", direct.RANKS_A_PATIENCE / ranks)
    play(one_way(steps=20, timeouts=(None,), hiccups=0, pace=0.02), story)


def test_a_lane_that_comes_during_a_put_has_its_packet_and_no_other_goes_twice():
    sent = Counter()

    def note(end, message):
        if isinstance(message, m.Packet):
            sent[end.other.process.key, message.time] += 1

    def story(world):
        world.network.taps.append(note)
        with holding(world, m.Lane, lambda end, _: end.process.key != AIR) as lanes:
            expect(lambda: lanes)
            after(world, OCEAN, "put", 3)
            with holding(world, m.Stored) as answers:
                expect(lambda: answers)
                lanes[0].release()
                sleep(0.3)

    play(one_way(air={"ranks": 2, "produces": False}), story)
    assert sent[AIR, 4] and sent[("air", 1), 4] and not sent[("air", 1), 3]
    assert set(sent.values()) == {1}


@pytest.mark.parametrize(
    ("fault", "holder", "within"),
    [("destroy", "far", 2), ("destroy", "near", 2), ("freeze", "far", 4), ("freeze", "near", 12)],
)
def test_a_progress_thread_dozes_and_still_follows_a_failover(fault, holder, within):
    def story(world):
        with waiting_in_mpi(world, AIR, "get", 3) as waiting:
            expect(lambda: waiting)
            link, rounds = world.ranks[AIR].link, []
            sleep(6)
            link._progress._idle = lambda: rounds.append(world.clock.now)
            expect(lambda: len(rounds) == 2)
            assert rounds[1] - rounds[0] > 5
            name = getattr(world.placements()["b4"], holder).name
            if fault == "destroy":
                faults.destroy_broker(world, name)
            else:
                faults.pause(world, world.brokers[name], 20)
            expect(lambda: link._session.attachment > 1 and link._session.attached, within)

    air = {"delivery": "bundled", "max_behind": 20}
    play(one_way(air=air, run={"lost": 60.0}, hiccups=0), story)
