"""Horizons, marks and refusals under random faults. `tracing.py` has the rules."""

import pytest

from gridlink.broker.exchange.lost_reads import LostReads
from gridlink.broker.replication.horizon_gate import HorizonGate
from gridlink.broker.replication.horizons_ahead import HorizonsAhead
from gridlink.broker.replication.secured_reads import SecuredReads
from gridlink.broker.state.shard_state import ShardState
from gridlink.wire import messages as m
from tests.simulator import faults, tracing
from tests.simulator.clock import Breach, sleep
from tests.simulator.mutations import around
from tests.simulator.scripting import AIR, ARCHIVE, after, holding, one_way
from tests.support.simulator.listening import listen


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_random_faults_leave_every_read_on_record(first):
    """See one with: python -m tests.simulator --first SEED --trace --traced"""
    assert sum(tracing.simulate(seed).horizons.audits for seed in range(first, first + 10))


def through_a_power_cut(lost_reads):
    """The ocean comes back with other values, after both readers have read what it loses."""
    scenario = one_way({"checkpoint_every": 20}, traces=True, ahead=4, steps=24, differing=True)
    tracing.give(scenario, "air", lost_reads), tracing.give(scenario, "archive", lost_reads)

    def script(world):
        world.start()
        after(world, AIR, "get", 14)
        world.start_rank = lambda key, *_, start=world.start_rank, **__: start(key, differs=True)
        faults.power_cut(world, 0.5)
        world.finish()

    return tracing.world_of(scenario).play(script).horizons


@pytest.mark.parametrize(
    ("lost_reads", "refused"), [("fail", {AIR, ARCHIVE}), ("prevent", set()), ("accept", set())]
)
def test_only_a_reader_that_fails_is_refused(lost_reads, refused):
    assert set(through_a_power_cut(lost_reads).refusals) == refused


@around(LostReads, "refusal")
def no_refusal(real, *_):
    pass


@around(HorizonsAhead, "of")
def no_horizon(real, *_):
    return m.ANY


@around(HorizonsAhead, "follow")
def no_renewal(real, *_):
    pass


@around(HorizonGate, "_note")
def one_disk(real, gate, peer, note, _):
    peer.send(m.HorizonsNoted(note.shard, note.epoch, note.number))


@around(SecuredReads, "_sync_sources")
def published_at_once(real, reads, peer, query, _):
    peer.send(m.SourcesSynced(*query.way_back(), query.number))


@around(SecuredReads, "_secure_batch")
def native_gets_wait_for_no_disk(real, reads, reader, batch, then):
    for session, time in batch.items():
        reads._arrivals[reader].secured(session, time)
    then()


@around(SecuredReads, "_begin")
def native_gets_prevent_nothing(real, reads, request):
    request.sources = request.sources if request.call else {}
    real(reads, request)


@around(ShardState, "note_gets")
def no_marks(real, *_):
    pass


@pytest.mark.parametrize(
    ("mutations", "lost_reads", "breach"),
    [
        ([no_refusal], "fail", "versions"),
        ([no_horizon, no_renewal], "accept", "untraced"),
        ([one_disk], "fail", "untraced"),
        ([one_disk], "accept", "untraced"),
        ([published_at_once], "prevent", "refused"),
        ([native_gets_wait_for_no_disk], "fail", "untraced"),
        ([native_gets_prevent_nothing], "prevent", "refused"),
        ([no_marks], "accept", "repeats"),
        ([no_marks], "prevent", "repeats"),
    ],
)
def test_the_referee_finds_a_missing_rule(monkeypatch, mutations, lost_reads, breach):
    for mutation in mutations:
        mutation(monkeypatch)
    with pytest.raises(Breach, match=f"^{breach}"):
        through_a_power_cut(lost_reads)


@pytest.mark.parametrize("reader", [{"checkpoint_every": 1000}, {}], ids=["checkpoints", "accept"])
def test_renewals_come_in_time_and_no_put_is_written(reader, monkeypatch):
    held = []

    @around(HorizonsAhead, "hold")
    def note(real, horizons, session, call, again):
        held.append(call.time)
        real(horizons, session, call, again)

    def script(world):
        world.start()
        after(world, AIR, "get", 150)
        assert not any(disk.content for disk in world.disks.values())
        world.finish()

    note(monkeypatch)
    scenario = one_way(air=reader, traces=True, steps=160, pace=0.002)
    tracing.world_of(scenario).play(script)
    assert max(held, default=0) <= 6  # Only a first get may meet the write that its join began.


def waiting_readers(lost_reads, delivery, **settings):
    scenario = one_way(air={"ranks": 2, "delivery": delivery}, traces=True, steps=30, **settings)
    scenario.homes["air", 1], scenario.timeouts = scenario.homes[AIR], (None,)
    tracing.give(scenario, "air", lost_reads)
    return tracing.world_of(scenario)


@pytest.mark.parametrize("delivery", ["bundled", "direct"])
@pytest.mark.parametrize("lost_reads", ["fail", "prevent"])
def test_gets_that_wait_for_disks_are_native_and_make_no_call(lost_reads, delivery):
    def script(world):
        world.start()
        calls = listen(world, m.SecureRead)
        world.finish()
        native = sum(world.ranks["air", rank].link._native_calls[1] for rank in (0, 1))
        assert native > 40 and len(calls) == 60 - native  # Any news leaves a get to Python.

    assert waiting_readers(lost_reads, delivery).play(script).horizons.audits


@pytest.mark.parametrize("seconds", [0.1, 0.6], ids=["in C", "in Python"])
def test_such_a_get_returns_only_once_the_far_disk_has_answered(seconds):
    def script(world):
        world.start()
        after(world, AIR, "get", 9)
        with holding(world, m.HorizonsNoted):
            sleep(seconds)
            assert max(world.referee.made[*AIR, "in"]) <= 10
        world.finish()

    waiting_readers("fail", "bundled", pace=0.005).play(script)
