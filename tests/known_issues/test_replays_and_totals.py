"""Open bugs of replays, of `conserve` and of a stand-in's totals."""

import shlex

import numpy as np

from gridlink import ConfigError
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_totals_and_means import monthly, rain
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.oasis.conftest import new_job, puppet
from tests.oasis.jobs import entry
from tests.runs.stories import pair, put
from tests.runs.test_recording_is_faithful import tape
from tests.runs.test_recording_of_own_corners import columns, first_frames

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


@open_bug("methods/05")
def test_a_replays_budget_counts_the_column_that_another_ranks_halo_repeats(story, tape):
    def received(link):
        frames = first_frames(link(rank=rank, **half) for rank, half in enumerate(halves))
        return sum(frame.budget("x").received for frame in frames)

    run = story(pair(air={"ranks": 2}, budget=True))
    put(run.link("ocean"), 0)
    halves = [columns(0, 7, width=14), columns(7, 14, width=14)]
    for half in halves:
        half["halo"] = np.isin(half["cells"] % 14, (0, 13))
    live = received(lambda **options: tape.record(run, **options))
    promised(np.isclose(again := received(tape.replay), live), f"{again} for {live}")


@open_bug("archive/15")
def test_a_single_daily_sum_by_cdo_is_a_days_total(tmp_path):
    files = monthly("time: sum", np.array([[0, 23 / 24]]), history="Mon: cdo daysum a.nc b.nc")
    got = outcome(opened, files, tmp_path, rain("1d"), until=0)
    promised(not isinstance(got, ConfigError), got)
