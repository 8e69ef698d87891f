"""Calls that native threads answer, and the rules that keep them right."""

from collections import Counter

import pytest

from gridlink.broker.replication.far import FarHolder
from gridlink.broker.replication.replica import Replica
from gridlink.broker.storage.digest_log import DigestLog
from gridlink.client.net.offers import Offers
from gridlink.wire import messages as m
from gridlink.wire.lines import Line
from tests.simulator import faults, tracing
from tests.simulator.clock import Breach, sleep
from tests.simulator.mutations import around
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
from tests.simulator.sickness import stick_disk


def between(world, first, last):
    """What is sent for the ocean's shard, and how often its puts are answered natively."""
    sent = Counter()

    def tap(end, message):
        if getattr(message, "shard", "") == HOME:
            sent[type(message)] += 1
        elif type(message) is m.Stored and end.other.process is world.ranks[OCEAN]:
            sent["native"] += not message.traced

    after(world, OCEAN, "put", first)
    world.network.taps.append(tap)
    after(world, OCEAN, "put", last)
    world.network.taps.remove(tap)
    return sent


@pytest.mark.parametrize("mishap", ["far dies", "the rank dies", "near's disk", "far's disk"])
def test_usual_puts_are_granted_and_are_so_again_after(mishap):
    def story(world):
        audit = tracing.DigestAudit(world)
        before = between(world, 3, 9)
        if mishap == "far dies":
            faults.destroy_broker(world, far_holder(world))
        elif mishap == "the rank dies":
            faults.crash_rank(world, OCEAN, 0)
        else:
            stick_disk(world, HOME if mishap == "near's disk" else far_holder(world), 1.5)
        for sent in before, between(world, 40, 46):
            assert [sent[kind] for kind in (m.Put, m.Offer, "native")] == [6] * 3
            assert sent[m.NoteDigests] == sent[m.Trace] == 0
        assert audit.checks > 40

    play(one_way(traces=True, steps=48, waits=(True,)), story)


def test_python_confirms_one_get_of_each_attachment(monkeypatch):
    epochs = []

    @around(FarHolder, "_confirm_life")
    def count(real, far, peer, call, body):
        epochs.extend([call.epoch] * (call.shard == "b4"))
        real(far, peer, call, body)

    def story(world):
        after(world, AIR, "get", 6)
        faults.destroy_broker(world, world.placements()["b4"].far.name)

    count(monkeypatch)
    play(one_way(), story)
    assert epochs == [1, 2]


def test_a_put_whose_offer_is_never_answered_is_left_to_far():
    def story(world):
        tracing.DigestAudit(world)
        after(world, OCEAN, "put", 3)
        with holding(world, m.Offer, lambda _, offer: offer.shard == HOME) as held:
            sent = between(world, 5, 8)
            assert held and sent[m.Trace] == sent[m.NoteDigests] == 3

    play(one_way(traces=True), story)


def test_far_is_woken_to_fold_though_nothing_else_comes():
    def story(world):
        expect(lambda: HOME in world.placements() and world.placements()[HOME].active)
        far, most = world.brokers[far_holder(world)], 0
        while world.ranks[OCEAN].alive:
            most = max(most, sum(name == "ocean" for name, _, _ in far.landed))
            sleep(0.0005)
        assert 0 < most <= 4

    play(one_way(air={"every": 48, "reduce": "mean"}, steps=50, pace=0.0001), story)


@around(Offers, "stored")
def commit_without_near(real, offers, put, stored):
    real(offers, put, m.Stored(stored.ticket, True, stored.invites))


@around(DigestLog, "offered")
def next_file_lacks_offers(real, *_):
    pass


@around(Line, "revoke")
def revoke_takes_nothing_in(real, line):
    line.native.clear()


@around(Line, "revoke")
def grants_are_never_revoked(real, line):
    line._lines.take_in()


@around(FarHolder, "attached")
def pinned_piece_is_logged_untraced(real, far, *more):
    gate, far._gate = far._gate, None
    real(far, *more)
    far._gate = gate


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_random_faults_leave_every_step_traced(first):
    """See one with: python -m tests.simulator --first SEED --trace --traced"""
    for seed in range(first, first + 10):
        tracing.simulate(seed)


@pytest.mark.parametrize("mutation", ["commit_without_near", "next_file_lacks_offers"])
def test_random_faults_find_a_missing_rule(mutation, monkeypatch):
    globals()[mutation](monkeypatch)
    with pytest.raises(Breach, match=r"^untraced"):
        for seed in range(60):
            tracing.simulate(seed)


@pytest.mark.parametrize("moment", ["before", "after"])
def test_no_put_is_lost_that_lands_in_the_turn_in_which_far_seals(moment, monkeypatch):
    def story(world):
        after(world, OCEAN, "put", 3)
        far = world.brokers[far_holder(world)]
        replica, real = far.node.replicas[HOME], Replica._seal
        line = replica.sessions.by_rank[OCEAN].line

        def land():
            held[0].release(), line.thread.read()

        def seal():
            del replica._seal
            (land(), real(replica)) if moment == "before" else (real(replica), land())

        with holding(world, m.Put, lambda _, put: put.shard == HOME) as held:
            expect(lambda: held)
            replica._seal = seal
            faults.pause(world, world.brokers[HOME], 5)
            expect(lambda: "_seal" not in vars(replica))

    play(one_way(waits=(True,)), story)
    (revoke_takes_nothing_in if moment == "before" else grants_are_never_revoked)(monkeypatch)
    with pytest.raises(Breach, match=r"DataLost|^unsaved"):
        play(one_way(waits=(True,)), story)


def test_a_put_that_its_rank_never_commits_is_traced_before_it_is_seen(monkeypatch):
    def story(world):
        with holding(
            world, m.Offer, lambda _, offer: (offer.shard, offer.time) == (HOME, 5)
        ) as held:
            assert faults.on_message(world, lambda *_: held, 20)
            sleep(0.05)
            faults.crash_rank(world, OCEAN, 0)
            assert faults.on_message(
                world, lambda _, sent: type(getattr(sent, "write", 0)) is m.Put
            )
        if 5 not in world.brokers[HOME].node.replicas[HOME]._digests.read(0, 0).puts["ocean 0 out"]:
            raise Breach("untraced", "near is sent a step of which its disk knows nothing")

    play(one_way(traces=True), story)
    pinned_piece_is_logged_untraced(monkeypatch)
    with pytest.raises(Breach, match=r"^untraced"):
        play(one_way(traces=True), story)
