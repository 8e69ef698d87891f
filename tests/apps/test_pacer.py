from types import SimpleNamespace

from gridlink.apps import pacer
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import ComponentStatus, RankStatus, Status
from tests.plan.exchange import couple


def test_a_rank_that_needs_nobody_never_asks_a_large_run_twice_in_quick_succession(
    tmp_path, monkeypatch
):
    def status(unput):
        ranks = [RankStatus(component="a", rank=k, outputs={"out": unput}) for k in range(3000)]
        producer = ComponentStatus(name="a", ranks=3000, joined=3000, time=0, restart_time=0)
        return Status(run="large", generation=1, ranks=ranks, components=[producer])

    answers, pauses = iter(map(status, (0, 0, 1))), []
    monkeypatch.setattr(pacer, "control", SimpleNamespace(status=lambda _: next(answers)))
    monkeypatch.setattr(pacer, "time", SimpleNamespace(sleep=pauses.append))
    pacer.Pacer(RunFolder(tmp_path)).await_put(couple(), 0)
    assert len(pauses) == 2 and min(pauses) >= 10
