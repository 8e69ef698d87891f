"""What only a run of many brokers, or with a reader of a large grid, does differently."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from gridlink import errors
from gridlink.broker.planning.scatter_gather import ScatterGather
from gridlink.client import admin
from gridlink.cluster import election, membership, walks
from gridlink.plan.tiling import tiles
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from tests.simulator import launching, leaving, variety
from tests.simulator.clock import sleep
from tests.simulator.nemesis import simulate
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect, holding, play
from tests.simulator.world import World
from tests.support.simulator.listening import daily, listen, texts


def test_a_healthy_run_is_not_surveyed_though_its_archive_always_waits():
    def story(world):
        after(world, OCEAN, "put", 20)
        surveys, notices = listen(world, m.CollectWaits), listen(world, m.Notice)
        for time in range(40, 200, 20):
            after(world, OCEAN, "put", time)
        assert not surveys
        assert any("usual rate" in notice.text for notice in notices)

    assert not any(rank.error for rank in play(daily(), story).ranks.values())


@pytest.mark.parametrize(
    ("stop", "error", "seconds"),
    [("kill", errors.PeerLost, 10), ("pause", errors.PeerStalled, 70)],
)
def test_a_producer_that_stops_is_still_found_out_on_time(stop, error, seconds):
    def script(world):
        world.start()
        world.foreseen = (error,)
        getattr(after(world, OCEAN, "put", 20), stop)()
        failures, began = listen(world, m.Failed), world.clock.now
        expect(lambda: failures, seconds + 2)
        assert world.clock.now - began > seconds - 1
        assert failures[0].failure.kind == error.__name__

    World(daily(), seed=0).play(script)


def test_a_consumer_that_holds_the_run_back_is_still_named():
    def story(world):
        air = after(world, AIR, "get", 20, pause=True)
        diagnoses = listen(world, m.Diagnoses)
        expect(lambda: any("air rank 0, which is" in text for text in texts(diagnoses)), 8)
        air.resume()

    play(daily(steps=40), story)


def test_a_shard_whose_first_brokers_are_slow_is_not_called_unreachable_at_first():
    def script(world):
        diagnoses = listen(world, m.Diagnoses)
        with holding(world, m.Snapshot, lambda _, snapshot: snapshot.shard == HOME):
            world.start()
            sleep(3)
            assert any("is being given its two brokers" in text for text in texts(diagnoses))
            assert not any("cannot be reached" in text for text in texts(diagnoses))
            expect(lambda: any("cannot be reached" in text for text in texts(diagnoses)), 4)
        world.finish()

    World(daily(steps=10, lost=60.0), seed=0).play(script)


@pytest.mark.parametrize("seed", range(8))
def test_faults_are_survived_as_in_a_large_run_with_tiles(seed, monkeypatch):
    monkeypatch.setattr(membership, "FEW", 2)
    monkeypatch.setattr(tiles, "SOURCES", 2)
    monkeypatch.setattr(tiles, "MOST_LANES", 0)
    assert simulate(seed).referee.results


def test_hundreds_of_shards_are_each_asked_once_and_not_in_one_turn():
    peer, turns = Mock(), []
    epoch = Mock(sealed=False, env=SimpleNamespace(later=lambda _, action: turns.append(action)))
    epoch.context.endpoint = lambda *_: (peer, 1)
    shards = [f"b{k}" for k in range(900)]
    ScatterGather(epoch, "air.in", m.QueryCells, dict.fromkeys(shards), print, print)
    assert peer.send.call_count < 100
    while turns:
        turns.pop()()
    assert [call.args[0].shard for call in peer.send.call_args_list] == shards


def test_a_late_answer_about_one_tile_is_not_taken_for_the_next():
    shard = SimpleNamespace(context=SimpleNamespace(endpoint=lambda *_: None))
    answers = []
    query = ScatterGather(
        shard, "air.in", m.QueryCells, {HOME: None}, answers.append, answers.append, tile=1
    )
    for tile in (0, 1):
        query.answer(m.QueryReply("b4", 1, HOME, 1, "air.in", None, tile), Body.of(bytes([tile])))
    assert [answer[HOME].tobytes() for answer in answers] == [bytes([1])]


def test_heartbeats_grow_rarer_with_the_run_and_a_frozen_broker_is_replaced_as_soon(monkeypatch):
    monkeypatch.setattr(membership, "_BEATS_A_SECOND", 1)

    def story(world):
        after(world, OCEAN, "put", 20)
        beats = listen(world, m.Heartbeat)
        sleep(6)
        assert len(beats) <= 2 * len(world.names) + 2
        before = world.placements()
        frozen = world.brokers[before[HOME].far.name]
        frozen.pause()
        expect(lambda: world.placements()[HOME].epoch > before[HOME].epoch, 2)
        frozen.resume()

    play(daily(steps=60), story)


def stop_and_wait(world):
    admin.stop(world.folder, timeout=30)
    expect(lambda: not any(broker.alive for broker in world.brokers.values()))
    return world.placements()


def test_the_next_job_does_not_wait_for_the_last_one_s_coordinator():
    def script(world):
        for name in world.names:
            world.start_broker(name)
        stop_and_wait(world)
        leads = listen(world, m.LeaderInfo)
        for name in world.names:
            world.start_broker(name)
        expect(lambda: leads, election.PATIENCE / 2)

    World(daily(), seed=0).play(script)


def test_shards_wait_for_their_own_brokers_while_brokers_keep_returning():
    def script(world):
        world.start()
        after(world, OCEAN, "put", 3)
        for rank in world.ranks.values():
            rank.kill()
        before = stop_and_wait(world)[HOME]
        emptied = [holder.name for holder in world.placements()["b4"].holders]
        for name in dict.fromkeys([*emptied, *sorted(world.names, key=HOME.__eq__)]):
            world.start_broker(name)
            sleep(0.5)
        expect(lambda: world.placements()[HOME].complete_in == 2)
        assert world.placements()[HOME].epoch == before.epoch + 1
        assert world.placements()[HOME].near.name == HOME

    World(daily(lost=60.0), seed=0).play(script)


@pytest.mark.parametrize("kind", [variety, launching, leaving], ids=lambda kind: kind.__name__)
def test_faults_amid_the_coordinators_long_walks_break_no_promise(kind, monkeypatch):
    monkeypatch.setattr(walks, "ITEMS_A_TURN", 5)
    monkeypatch.setattr(walks, "PAUSE", 0.005)
    for seed in range(6):
        kind.simulate(seed)
