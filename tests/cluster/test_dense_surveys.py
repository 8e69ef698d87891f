"""A survey of a dense run must not grow as its ranks times its machines."""

import random
from argparse import Namespace

import msgspec
import pytest

from benchmarks import scale_coordinator
from gridlink.cluster.diagnosis import wait_graph
from gridlink.cluster.diagnosis.root_cause import Waiter
from gridlink.wire import report
from gridlink.wire.report import RankReport, Wait, WaitEdge, merge_wait_edges


def test_a_machine_names_the_shards_that_its_ranks_await_only_once():
    many = [f"b{k}" for k in range(400)]
    awaited = [many] * 50 + [[], [], ["b7"]] + [many] * 50
    ranks = [
        RankReport("air", rank, 1, idle=0.0, wait=Wait(1, "get", "ocean", 0, 2.0, shards))
        for rank, shards in enumerate(awaited)
    ]
    report.omit_repeated_shards(ranks)
    sent = msgspec.msgpack.encode(ranks)
    assert sent.count(b"b399") == 2
    report.restore_repeated_shards(found := msgspec.msgpack.decode(sent, type=list[RankReport]))
    assert [rank.wait.shards for rank in found] == awaited


def test_ranks_that_all_wait_for_every_shard_make_one_edge():
    def edge(waiters, blockers, time=0):
        return WaitEdge("air.ocean", "get", time, waiters, blockers)

    others = [edge([0, 1, 2], []), edge([0, 1], [9]), edge([0, 1, 2], [5], time=10)]
    edges = [edge([2, 1], [5]), edge([0], [5]), edge([0, 1, 2], [6, 7]), *others]
    assert merge_wait_edges(edges) == [edge([0, 1, 2], [5, 6, 7]), *others]


def stalled(machines=40, ranks=10):
    """The air's ranks each await every machine of the ocean, for a third of the ranks there."""
    random.seed(0)
    options = Namespace(machines=machines, ranks=ranks, slowness=0, send_us=0, dense=True)
    return *scale_coordinator.job(options, {}, "first"), machines // 2 * ranks


def test_ranks_that_each_wait_for_other_ranks_are_not_linked_to_every_machine(monkeypatch):
    links, reverse = [], wait_graph.reverse

    def counted(needs):
        links.append(sum(len(each) for node, each in needs.items() if isinstance(node, Waiter)))
        return reverse(needs)

    monkeypatch.setattr(wait_graph, "reverse", counted)
    world, brokers, ranks = stalled(machines=160, ranks=10)
    (cause,) = scale_coordinator.survey_a_stall(world, brokers, ranks).causes
    assert (cause.kind, cause.component, cause.waiters) == ("computing", "ocean", {"air": ranks})
    assert links[-1] == ranks


@pytest.mark.parametrize("trouble", ["gone", "unjoined", "idle"])
def test_such_a_survey_blames_the_same_rank_as_one_that_follows_every_link(monkeypatch, trouble):
    def causes(most):
        monkeypatch.setattr(wait_graph, "MOST_LINKS", most)
        monkeypatch.setattr(report, "MOST_EDGES", most)
        world, brokers, ranks = stalled()
        sound = brokers[14]._rank_reports

        def with_trouble():
            reports = sound()
            if trouble == "gone":
                reports[3].away = 5.0
            elif trouble == "unjoined":
                reports[3].joined = False
            else:
                reports[3].idle = 50.0
            return reports

        monkeypatch.setattr(brokers[14], "_rank_reports", with_trouble)
        found = scale_coordinator.survey_a_stall(world, brokers, ranks).causes
        return found[0].rank, [(each.kind, each.waiters) for each in found]

    assert causes(0) == (whole := causes(10**9))
    assert whole[0] == 73


def test_a_shard_names_each_of_its_ranks_once_however_many_sets_of_them_are_awaited():
    _, brokers, ranks = stalled(machines=80, ranks=20)
    brokers[2].stall([brokers[2].name], ranks)
    edges = brokers[2]._wait_edges
    assert sum(len(edge.blockers) for edge in edges) <= 20
    assert sum(len(edge.waiters) for edge in edges) > 0.99 * ranks
