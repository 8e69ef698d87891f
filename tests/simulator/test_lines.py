"""Calls that native threads answer, and the rules that keep them right."""

import pytest

from gridlink.broker.replication.far import FarHolder
from gridlink.broker.replication.replica import Replica
from gridlink.wire import messages as m
from gridlink.wire.lines import Line
from tests.simulator import faults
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


@pytest.mark.parametrize("mishap", ["far dies", "the rank dies", "near's disk", "far's disk"])
def test_usual_puts_are_granted_and_are_so_again_after(mishap, monkeypatch):
    native = []

    @around(FarHolder, "_take")
    def note(real, far, session, call, piece):
        native.extend([call.time] * (type(call) is m.Put and call.shard == HOME))
        real(far, session, call, piece)

    def story(world):
        expect(lambda: 9 in native)
        if mishap == "far dies":
            faults.destroy_broker(world, far_holder(world))
        elif mishap == "the rank dies":
            faults.crash_rank(world, OCEAN, 0)
        else:
            stick_disk(world, HOME if mishap == "near's disk" else far_holder(world), 1.5)

    note(monkeypatch)
    play(one_way(traces=True, steps=48, waits=(True,)), story)
    assert {*range(4, 10), *range(41, 47)} <= set(native)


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


def test_far_is_woken_to_fold_though_nothing_else_comes():
    def story(world):
        expect(lambda: HOME in world.placements() and world.placements()[HOME].active)
        far, most = world.brokers[far_holder(world)], 0
        while world.ranks[OCEAN].alive:
            most = max(most, sum(name == "ocean" for name, _, _ in far.landed))
            sleep(0.0005)
        assert 0 < most <= 4

    play(one_way(air={"every": 48, "reduce": "mean"}, steps=50, pace=0.0001), story)


@around(Line, "revoke")
def revoke_takes_nothing_in(real, line):
    line.native.clear()


@around(Line, "revoke")
def grants_are_never_revoked(real, line):
    line._lines.take_in()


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
