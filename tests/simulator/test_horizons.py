"""Horizons, marks and refusals under random faults. `tracing.py` has the rules."""

import pytest
from msgspec.structs import replace

from gridlink.broker.exchange.lost_reads import LostReads
from gridlink.broker.replication.arrivals import Gathering
from gridlink.broker.replication.horizon_gate import HorizonGate
from gridlink.broker.replication.horizons_ahead import HorizonsAhead
from gridlink.broker.replication.replica import Replica
from gridlink.broker.replication.secured_reads import SecuredReads
from gridlink.broker.state.shard_state import ShardState
from gridlink.wire import messages as m
from tests.simulator import faults, tracing
from tests.simulator.clock import Breach, sleep
from tests.simulator.mutations import around
from tests.simulator.scripting import AIR, ARCHIVE, HOME, after, expect, holding, one_way
from tests.support.simulator.listening import listen


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_random_faults_leave_every_read_on_record(first):
    """See one with: python -m tests.simulator --first SEED --trace --traced"""
    assert sum(tracing.simulate(seed).horizons.audits for seed in range(first, first + 10))


def through_a_power_cut(lost_reads, **settings):
    """The ocean comes back with other values, after both readers have read what it loses."""
    scenario = one_way(
        {"checkpoint_every": 20}, traces=True, ahead=4, steps=24, differing=True, **settings
    )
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
        ([no_marks], "accept", "repeats"),
        ([no_marks], "prevent", "repeats"),
    ],
)
def test_the_referee_finds_a_missing_rule(monkeypatch, mutations, lost_reads, breach):
    for mutation in mutations:
        mutation(monkeypatch)
    with pytest.raises(Breach, match=f"^{breach}"):
        through_a_power_cut(lost_reads)


def test_native_gets_prevent_a_loss_by_themselves(monkeypatch):
    """All the air's calls are native here, since one get by Python would have the puts synced."""
    native = {"waits": (True,), "timeouts": (None,)}
    assert not through_a_power_cut("prevent", **native).refusals
    native_gets_prevent_nothing(monkeypatch)
    with pytest.raises(Breach, match=r"^refused"):
        through_a_power_cut("prevent", **native)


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


def waiting_readers(lost_reads, delivery, air=None, **settings):
    air = {"ranks": 2, "delivery": delivery} | (air or {})
    scenario = one_way(air=air, traces=True, steps=30, **settings)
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


def test_the_ranks_of_a_shard_share_one_write_for_each_read():
    def script(world):
        world.start()
        after(world, AIR, "get", 5)
        notes = listen(world, m.NoteHorizons)
        world.finish()
        sizes = [len(note.horizons.exact) for note in notes if note.horizons.exact]
        assert sizes.count(2) >= 20 and len(sizes) <= 28

    waiting_readers("fail", "bundled", pace=0.01).play(script)


def batches_that_wait(gathering, times, in_vain):
    waited = []
    for now in times:
        if left := gathering.seconds_left(now, is_whole=False):
            assert not gathering.seconds_left(now + left, is_whole=not in_vain)
            waited.append(now)
    return waited


def test_a_batch_stops_waiting_for_ranks_that_do_not_come():
    waited = batches_that_wait(Gathering(), [step / 10 for step in range(600)], in_vain=True)
    assert len([now for now in waited if now < 10]) <= 7
    assert 4 <= len([now for now in waited if now >= 10]) <= 5


def test_batches_wait_again_soon_after_a_slow_spell():
    gathering, times = Gathering(), [step / 10 for step in range(100)]
    assert batches_that_wait(gathering, times[:10], in_vain=True)
    assert set(batches_that_wait(gathering, times[10:], in_vain=False)) >= set(times[20:])


def test_a_batch_never_waits_in_long_steps():
    assert not batches_that_wait(Gathering(), range(9), in_vain=False)


def beside_a_stuck_disk(story, holder, lost_reads="fail"):
    """One disk of the air's shard is stuck from t=7 on. Neither holds the ocean's."""
    scenario = one_way({"checkpoint_every": 12}, traces=True, ahead=4, steps=24, differing=True)
    scenario.brokers, scenario.timeouts, scenario.pace = 7, (None,), 0.01
    tracing.give(scenario, "air", lost_reads)

    def script(world):
        world.start()
        after(world, AIR, "get", 6)
        before, began = world.placements()["b4"], world.clock.now
        assert not set(before.holders) & set(world.placements()[HOME].holders)
        names = [each.name for each in before.holders]
        (disk := world.disks[names.pop(holder)]).stuck = True
        after(world, AIR, "get", 15)
        assert world.placements()["b4"].epoch == before.epoch and world.clock.now < began + 2
        story(world, disk, *names)
        world.finish()

    return tracing.world_of(scenario).play(script).horizons


@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
@pytest.mark.parametrize("lost_reads", ["fail", "accept"])
def test_gets_do_without_a_stuck_disk_until_it_has_caught_up(holder, lost_reads):
    def story(world, disk, _):
        def is_late():
            return any(each.disk for each in world.placements()["b4"].late_disks)

        assert is_late()
        disk.stuck = False
        expect(lambda: not is_late(), 2)

    beside_a_stuck_disk(story, holder, lost_reads)


def lose_the_other_disk(world, disk, other):
    world.start_rank = lambda key, *_, start=world.start_rank, **__: start(key, differs=True)
    world.faults.append("stuck disk")
    world.clock.later(0.1, lambda: setattr(disk, "stuck", False))
    faults.power_cut(world, 0.5, bad_disk=(other, "empty"))


@around(Replica, "_stored_horizons")
def lag_unheeded(real, replica, placement):
    return real(replica, replace(placement, late_disks=()))


@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
def test_that_disk_alone_does_not_clear_a_reader_after_a_power_cut(holder, monkeypatch):
    assert AIR in beside_a_stuck_disk(lose_the_other_disk, holder).refusals
    lag_unheeded(monkeypatch)
    with pytest.raises(Breach, match=r"^(versions|repeats)"):
        beside_a_stuck_disk(lose_the_other_disk, holder)
