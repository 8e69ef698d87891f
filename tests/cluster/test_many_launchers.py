"""The end of a job in which each of many machines has a launcher of its own.

Work is counted in calls of Python, on a clock that no work advances.
"""

import cProfile
import gc
import pstats
import random
from argparse import Namespace
from collections import Counter

import pytest

from benchmarks import scale_coordinator
from gridlink.cluster import walks
from gridlink.cluster.diagnosis import status
from gridlink.cluster.missing_machines import MissingMachines
from gridlink.cluster.policy import table
from gridlink.wire import messages as m


@pytest.fixture(autouse=True)
def collection_afterwards():
    """A test may leave its coordinator amid a survey, which holds off the garbage collector."""
    yield
    gc.enable()


def started(machines, ranks):
    random.seed(0)
    options = Namespace(machines=machines, ranks=ranks, slowness=0, send_us=0, dense=False)
    return scale_coordinator.job(options, {}, "first")


def end(world, brokers):
    for broker in brokers:
        broker.exit(within=0)
    world.run("end", lambda: all(each.has_ended for each in brokers))


def calls_to_end(machines):
    profile = cProfile.Profile()
    profile.runcall(end, *started(machines, ranks=16))
    counts = pstats.Stats(profile).stats.items()
    return sum(calls for (file, _, _), (calls, *_) in counts if "/gridlink/cluster/" in file)


def test_the_coordinators_work_grows_no_faster_than_the_machines():
    assert calls_to_end(160) < 5 * calls_to_end(40)


def test_it_does_not_answer_them_all_in_one_turn(monkeypatch):
    (world, brokers), turns, decide = started(300, ranks=1), Counter(), table.decide

    def counted(record, facts):
        turns[world.now()] += facts.survey is not None
        return decide(record, facts)

    monkeypatch.setattr(table, "decide", counted)
    end(world, brokers)
    assert turns.total() >= 300 and max(turns.values()) <= 64


def count_by_turn(monkeypatch, owner, name):
    """The calls of this function in each turn that makes any."""
    turn, counts, call, later = [0], Counter(), getattr(owner, name), scale_coordinator.World.later

    def counted(*arguments):
        counts[turn[0]] += 1
        return call(*arguments)

    def numbered(world, delay, action, charged=True):
        later(world, delay, lambda: (turn.__setitem__(0, turn[0] + 1), action()), charged)

    monkeypatch.setattr(owner, name, counted)
    monkeypatch.setattr(scale_coordinator.World, "later", numbered)
    return counts


def ask_status(world, brokers, monkeypatch):
    replies, receive = [], brokers[0].receive

    def keep(messages):
        replies.extend(each for each, _ in messages if isinstance(each, m.GetStatusReply))
        receive(messages)

    monkeypatch.setattr(brokers[0], "receive", keep)
    brokers[0].tell(m.GetStatus(1))
    return replies


def test_a_survey_takes_many_short_turns_and_lists_every_rank(monkeypatch):
    world, brokers = started(8, ranks=1500)
    monkeypatch.setattr(walks, "ITEMS_A_TURN", 1000)
    described = count_by_turn(monkeypatch, status, "_rank")
    replies = ask_status(world, brokers, monkeypatch)
    world.run("status", lambda: replies)
    assert described.total() == 12_000 and max(described.values()) <= 1000
    found = [(each.component, each.rank, each.state) for each in replies[0].status.ranks]
    assert found == [(name, rank, "running") for name in ("ocean", "air") for rank in range(6000)]
    assert gc.isenabled()


def test_a_status_shows_no_change_that_comes_while_it_is_made(monkeypatch):
    world, brokers = started(8, ranks=100)
    monkeypatch.setattr(walks, "ITEMS_A_TURN", 10)
    described = count_by_turn(monkeypatch, status, "_rank")
    replies = ask_status(world, brokers, monkeypatch)
    world.run("its beginning", described.total)
    brokers[0].tell(m.Restart(0, "ocean", 0, brokers[0].name, brokers[0].name))
    world.run("status", lambda: replies)
    assert not any(each.replaced for each in replies.pop().status.ranks)
    brokers[0].tell(m.GetStatus(2))
    world.run("the next status", lambda: replies)
    assert any(each.replaced for each in replies[0].status.ranks)


def test_a_survey_is_made_again_if_the_run_is_rewound_meanwhile(monkeypatch):
    world, brokers = started(8, ranks=100)
    monkeypatch.setattr(walks, "ITEMS_A_TURN", 10)
    described = count_by_turn(monkeypatch, status, "_rank")
    replies = ask_status(world, brokers, monkeypatch)
    world.run("its beginning", described.total)
    brokers[0].tell(m.Rewind(0, cut=0, history=0))
    world.run("status", lambda: replies)
    assert replies[0].status.rewinds == (0,)


def test_a_large_start_is_answered_in_many_short_turns(monkeypatch):
    monkeypatch.setattr(walks, "ITEMS_A_TURN", 100)
    sent = count_by_turn(monkeypatch, scale_coordinator.Broker, "send")
    started(8, ranks=1500)
    assert sent.total() > 12_000 and max(sent.values()) <= 100


def test_the_launchers_that_a_resumed_run_has_held_are_answered_in_many_turns(monkeypatch):
    world, _ = started(40, ranks=10)
    monkeypatch.setattr(walks, "ITEMS_A_TURN", 100)
    decided = count_by_turn(monkeypatch, table, "decide")
    scale_coordinator.job(world._options, dict(world.keys), "resumed")
    assert decided.total() >= 40 and max(decided.values()) <= 3


def test_launchers_that_all_look_for_the_coordinator_cost_one_walk_over_the_shards(monkeypatch):
    """Each does so once its report is late, which is when the coordinator has no time to spare."""
    world, brokers = started(40, ranks=1)
    looks = count_by_turn(monkeypatch, MissingMachines, "absences")
    answers = count_by_turn(monkeypatch, m, "Losses")
    for broker in brokers:
        broker.tell(m.GetLosses(1))
    world.run("the answers", lambda: answers.total() == 40)
    assert looks.total() == 1
