"""A run recovers together, and something fails at one of the messages of a cut or a recovery.

The tests take a sample of the messages. Run this file for each of them.
"""

import logging
from itertools import count
from random import Random

import pytest

from gridlink.broker.state import cuts
from gridlink.broker.state.shard_state import ShardState
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from tests.simulator import faults, mutations, together
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.histories import _QUIET
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, ARCHIVE, OCEAN, after

FAULTS = ["crash", "pause", "power cut", "model", "restart alone", "both holders"]


def scenario(durability):
    components = {
        "ocean": component(2, "air", checkpoint_every=4, lag=2, delivery="direct"),
        "air": component(1, "ocean", checkpoint_every=2, every=3, reduce="mean", lag=1),
        "archive": component(1, "ocean", produces=False, every=5, reduce="mean"),
    }
    homes = {("ocean", 0): "b3", ("ocean", 1): "b0", ("air", 0): "b1", ("archive", 0): "b2"}
    run = RunSpec(components=components, durability=durability)
    return together.recovering_together(Scenario(run, homes, steps=8, pace=0.02), Random(0))


def as_a_cut_completes(world):
    """A story gives the condition that ends it."""
    until(lambda: any(piece[2] == 7 for piece in world.referee.standing()), 60, 0.001)
    return lambda: any(piece[2] == 10 for piece in world.referee.standing())


def after_a_models_crash(world):
    until(lambda: any(piece[2] == 7 for piece in world.referee.standing()), 60, 0.001)
    together.crash_model(world, ("ocean", 1))
    return lambda: any(piece[3] for piece in world.referee.standing())


def strike(world, fault, end):
    names = {broker: name for name, broker in world.brokers.items()}
    victim = names.get(end.process) or names.get(end.other.process) or "b0"
    if fault == "crash":
        faults.crash_broker(world, victim, 2)
    elif fault == "pause":
        faults.pause(world, world.brokers[victim], 3)
    elif fault == "power cut":
        faults.power_cut(world, 1)
    elif fault == "model":
        together.crash_model(world, ("air", 0))
    elif fault == "restart alone":
        faults.roll_back(world, "ocean", 0.1)
    else:
        together.lose_both_copies(world, victim, 1)
    sleep(3.1)


def play(story, fault, durability, point):
    """False if the story has fewer messages than that."""

    def script(world):
        world.start()
        is_over, messages = story(world), count()

        def wanted(_, message):
            return not isinstance(message, _QUIET) and (is_over() or next(messages) == point)

        end = faults.on_message(world, wanted, 60)
        if not is_over():
            struck.append(point)
            strike(world, fault, end)
            world.finish()
            assert not world.beyond
            if fault in ("crash", "pause"):
                assert world.records("run").run.history == (story is after_a_models_crash)

    struck = []
    together.Supervised(scenario(durability), point).play(script)
    return bool(struck)


def sweep(story, fault, durability, stride):
    for point in count(0, stride):
        try:
            if not play(story, fault, durability, point):
                return point
        except Breach as breach:
            breach.add_note(f"A {fault} at message {point}, {story.__name__}, with {durability}.")
            raise


STORIES = as_a_cut_completes, after_a_models_crash


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("story", STORIES)
def test_no_fault_at_any_message_loses_the_cut_or_mixes_two_versions(story, fault):
    assert sweep(story, fault, "auto", 29) > 30


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_random_faults_break_no_promise(first):
    """See one with: python -m tests.simulator --first SEED --trace --together"""
    for seed in range(first, first + 10):
        together.simulate(seed)


def test_a_power_cut_hides_no_get_past_the_cut_whose_read_was_released():
    """The reader's disks stall at the cut. Its next get but one asks for a read all the same."""
    components = {
        "ocean": component(1, checkpoint_every=4),
        "air": component(1, "ocean", produces=False, checkpoint_every=4, lag=2, max_behind=8),
        "archive": component(2, "ocean", produces=False),
    }
    run = RunSpec(components=components, durability="disk")
    homes = {OCEAN: "b0", ARCHIVE: "b1", ("archive", 1): "b2", AIR: "b3"}
    scenario = Scenario(run, homes, steps=10, pace=0.02)

    def script(world):
        world.start()
        ocean = after(world, OCEAN, "put", 3, pause=True)
        after(world, AIR, "get", 4)
        holders = world.brokers["b3"], world.brokers[world.placements()["b3"].far.name]
        for broker in holders:
            broker.disk.stuck = True
        faults.on_message(world, lambda _, sent: isinstance(sent, m.Get) and sent.time == 5, 1)
        sleep(0.1)
        reader = holders[0].node.replicas["b3"].role.readers["air.in"]
        holders[0].later(0, lambda: reader.cursors.report(reader.cursors.unread()))  # as it may
        sleep(0.4)
        ocean.resume()
        after(world, OCEAN, "checkpoint", 4, pause=True)
        assert world.records("").last_cut() == 4
        for broker in holders:
            broker._writes.clear()  # None of them reaches its disk.
            broker.disk.stuck = False
        faults.power_cut(world, 1)
        world.finish()

    together.Supervised(together.recovering_together(scenario, Random(0)), 0).play(script)


def trusts_an_old_disk(patch):
    """One that is too old to know of the life that has crashed."""

    def is_past(state, cut, component, rank, life=0):
        return cuts.is_past(state.couplings, component, state.members[component][rank], cut)

    patch.setattr(ShardState, "needs_rewind", lambda *_: False)
    patch.setattr(ShardState, "is_past", is_past)


MISSING_RULES = {
    "joins past the cut": lambda patch: patch.setattr(ShardState, "is_past", lambda *_: False),
    "joins after a power cut": trusts_an_old_disk,
    "no copy for a cut": lambda patch: patch.setattr(cuts, "keep", lambda *_: []),
    "own checkpoint": lambda patch: patch.setattr(
        ClusterMetadata, "restart_time", lambda view, name: view.components[name].checkpoint
    ),
    "checkpoint in memory": mutations.checkpoints_are_not_synced,
}


@pytest.mark.parametrize("rule", MISSING_RULES)
def test_a_missing_rule_would_be_noticed(rule, monkeypatch):
    MISSING_RULES[rule](monkeypatch)
    with pytest.raises(Breach):
        for fault in ("power cut", "restart alone"):
            sweep(as_a_cut_completes, fault, "auto", 29)


if __name__ == "__main__":
    logging.disable()
    for case in ((s, f, d) for s in STORIES for f in FAULTS for d in ("auto", "disk")):
        print(case[0].__name__, *case[1:], sweep(*case, 1), "messages", flush=True)
