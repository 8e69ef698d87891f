"""The end of a job in which each of many machines has a launcher of its own.

Work is counted in calls of Python, on a clock that no work advances.
"""

import cProfile
import pstats
import random
from argparse import Namespace
from collections import Counter

from benchmarks import scale_coordinator
from gridlink.cluster.diagnosis import status
from gridlink.cluster.policy import table
from gridlink.util import sign_of_life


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


def test_a_survey_of_many_ranks_gives_signs_of_life_as_it_goes(monkeypatch):
    (world, brokers), unsigned, describe = started(8, ranks=1500), [0], status._rank

    def counted(*arguments):
        unsigned[-1] += 1
        return describe(*arguments)

    monkeypatch.setattr(status, "_rank", counted)
    monkeypatch.setattr(sign_of_life.this_thread, "give", lambda: unsigned.append(0))
    end(world, brokers)
    assert sum(unsigned) >= 12_000 and max(unsigned) <= sign_of_life.EVERY
