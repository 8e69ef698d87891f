"""Open bugs of replays, of `conserve` and of a stand-in's totals."""

import shlex

import numpy as np

from gridlink.config.spec import FieldSpec
from tests.support.oasis.jobs import entry
from tests.support.oasis.puppet import new_job, puppet
from tests.support.plan.exchange import couple, globe
from tests.support.plan.losses import mesh, refusal
from tests.support.recordings.tape import tape
from tests.support.verdict import open_bug, promised

__all__ = ["new_job", "puppet", "tape"]


@open_bug("clients20/10")
def test_an_oasis_model_can_be_replayed(new_job):
    job = new_job(10, entry("A B"))
    one, two = job.model("one", 1, "A"), job.model("two", 1, gets="B")
    one.put("A", 0, np.ones(1))
    two.get("B", 0)
    job.start(
        shlex.split(job.mpirun(one, two, before=lambda n: "env GRIDLINK_RECORD=rec" * n))
    ).result()
    assert list(job.folder.glob("rec/*/*.frames"))
    replay = job.start(shlex.split(job.mpirun(two, before=lambda _: "env GRIDLINK_REPLAY=rec")))
    promised(replay.wait() == 0, replay.output)


@open_bug("a mesh of one basin")
def test_a_total_on_the_coast_of_a_basin_with_no_island_is_not_left_out_unasked():
    basin = mesh(np.ones((4, 6), bool), -30, -15)
    promised(refusal(couple({"f": FieldSpec(extensive=True)}), globe(17, 9), basin), "no refusal")
