"""A survey of a dense run must not grow as its ranks times its machines."""

import msgspec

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
