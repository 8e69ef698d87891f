"""A stop succeeds only on what the brokers report in it, and waits for what is under way."""

from math import inf

import pytest
from greenlet import getcurrent

from gridlink.client import admin
from gridlink.errors import NotSaved
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import Thread, sleep
from tests.simulator.scenario import OUTPUT
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect, far_holder, holding, one_way
from tests.simulator.world import World
from tests.support.simulator.stopping import alive, with_brokers


def with_unread_steps(script):
    def begin(world):
        world.start()
        after(world, AIR, "get", 0, pause=True)
        after(world, OCEAN, "put", 3)
        sleep(2)
        for rank in world.ranks.values():
            rank.kill()
        script(world)

    World(one_way(air={"delivery": "bundled"}), seed=0).play(begin)


def next_job_with_empty(world, *names):
    admin.stop(world.folder)
    expect(lambda: not alive(world))
    for name in names:
        world.disks[name].become("empty")


def stopping(world):
    """A stop on a thread of its own. The list gets its outcome."""
    outcome = []

    def stop():
        try:
            outcome.append(admin.stop(world.folder))
        except NotSaved as error:
            outcome.append(error)

    Thread(getcurrent().process, stop)
    return outcome


def copies(world):
    end = world.placements()[HOME].closed_at
    return sum(faults._log_index(disk, HOME) >= end for disk in world.disks.values())


def test_a_stop_waits_for_the_second_copy_that_a_new_job_is_making():
    def script(world):
        next_job_with_empty(world, far_holder(world))
        with holding(world, m.Snapshot, lambda _, sent: sent.shard == HOME) as held:
            for name in world.names:
                world.start_broker(name)
            expect(lambda: held)
            outcome = stopping(world)
            sleep(1)
        expect(lambda: outcome)
        assert outcome == [None] and copies(world) == 2

    with_unread_steps(script)


def test_a_stop_fails_if_the_disks_of_an_earlier_one_are_not_seen():
    def script(world):
        holders = {HOME, far_holder(world)}
        next_job_with_empty(world)
        for name in sorted(set(world.names) - holders):
            world.start_broker(name)
        with pytest.raises(NotSaved, match=f"vouched for the steps of the ranks on.* {HOME}"):
            admin.stop(world.folder)

    with_unread_steps(script)


def test_a_stop_outlasts_its_timeout_while_the_coordinator_waits_for_a_write():
    def script(world):
        with holding(world, m.Halted, lambda end, _: end.process is world.brokers[HOME]) as held:
            world.clock.later(2, lambda: held[0].release())
            admin.stop(world.folder, timeout=1)

    with_unread_steps(script)


@pytest.mark.parametrize("rejoins", [True, False])
def test_a_stop_waits_for_a_seed_to_vote_or_names_it(rejoins):
    def script(world):
        store = world.brokers["b2"].node._store
        store.votes = False
        expect(lambda: any(b.votes is False for b in admin.status(world.folder).brokers))
        outcome = stopping(world)
        sleep(10)
        assert not outcome
        store.votes = rejoins
        expect(lambda: outcome, 60)
        assert outcome == [None] if rejoins else "seed b2 has not rejoined" in str(outcome[0])

    with_brokers(script)


def test_the_record_of_a_stop_has_the_puts_that_were_saved_during_it():
    """A guest archiver goes by it to tell whether it lacks a saved step."""

    def script(world):
        world.start()
        after(world, OCEAN, "put", 3)
        view, world.fenced = world.brokers["b0"].node.view, inf
        with holding(world, m.Flushed, lambda _, sent: sent.shard == HOME) as held:
            outcome = stopping(world)
            expect(lambda: len(held) == 2)
            reached = world.referee.saved[OCEAN]
            expect(lambda: world.referee.saved[OCEAN] > reached + 2)
        expect(lambda: outcome and not alive(world))
        acknowledged = min(t for key, t in world.referee.saved.items() if key[0] == "ocean")
        assert acknowledged <= view.run.unsaved[f"ocean.{OUTPUT}"] <= acknowledged + 1

    World(one_way(steps=400), seed=0).play(script)
