from types import SimpleNamespace

from gridlink.apps import pacer
from gridlink.wire.report import ProgressSummary
from gridlink.wire.status import ComponentStatus, RankStatus, Status
from tests.support.plan.exchange import couple


def status(unput):
    ranks = [RankStatus(component="a", rank=k, outputs={"out": unput}) for k in range(3000)]
    producer = ComponentStatus(name="a", ranks=3000, joined=3000, time=0, restart_time=0)
    producer.detached = True  # That ends only what it reads.
    return Status(run="large", generation=1, ranks=ranks, components=[producer])


def pauses_of(monkeypatch, summaries, statuses):
    """Until the first put, with a coordinator that has just these answers."""
    handle = SimpleNamespace(
        progress=lambda: summaries.pop(0),
        status=lambda: statuses.pop(0),
        raise_if_stopped=lambda: None,
    )
    pauses = []
    monkeypatch.setattr(pacer, "time", SimpleNamespace(sleep=pauses.append))
    pacer.Pacer(handle).await_put(couple(), 0)
    assert not summaries and not statuses
    return pauses


def test_a_rank_that_needs_nobody_asks_for_no_status_while_its_producer_runs(monkeypatch):
    summaries = [ProgressSummary(["a"], {"a.out": unput}) for unput in (0, 0, 1)]
    assert len(pauses_of(monkeypatch, summaries, [])) == 2


def test_a_close_in_the_course_of_a_crash_is_not_the_end(monkeypatch):
    closed = status(0)
    for rank in closed.ranks:
        rank.state = "closed"
    assert len(pauses_of(monkeypatch, [ProgressSummary()] * 2, [closed, status(1)])) == 1


def test_it_never_asks_a_large_run_for_its_status_twice_in_quick_succession(monkeypatch):
    pauses = pauses_of(monkeypatch, [ProgressSummary()] * 3, list(map(status, (0, 0, 1))))
    assert len(pauses) == 2 and min(pauses) >= 10
