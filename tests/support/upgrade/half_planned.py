"""The runs that 0.4.0 left while a shard was still planning."""

from functools import partial

import pytest

from gridlink.launch import local
from tests.support import stored
from tests.support.upgrade import choice_of_weights as choice

TEXT = choice.TEXT.partition("[components.ocean]")[0]
STILL_PLANNING = """
from gridlink.broker.planning.plan_job import PlanJob

review = PlanJob.review
PlanJob.review = lambda job: None if job._epoch.shard == "b1" else review(job)
"""


def unpacked(start_run, name="half_planned"):
    run = start_run(TEXT, up=False)
    stored.unpack(f"{name}_0.4.0.tar.gz", run.dir)
    return run


@pytest.fixture
def apart(monkeypatch):
    """As without a shared folder, where no launcher sees all the shards."""
    monkeypatch.setattr(local, "carry_over", lambda *_: None)
    monkeypatch.setattr(local, "begin_job", partial(local.begin_job, apart=True))
