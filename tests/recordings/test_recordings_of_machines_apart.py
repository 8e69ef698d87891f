"""Machines share no run folder, and a recorded rank does not always run on the same one."""

import pytest

import gridlink
from tests.harness import PATIENCE
from tests.support.archive.adoption import adopt
from tests.support.archive.apart import back_up, ocean_of, restore
from tests.support.archive.histories import NO_LAND, put_daily
from tests.support.archive.ocean import DAY
from tests.support.archive.tape import MEANS
from tests.support.launch.jobs_apart import Job


@pytest.fixture
def recorded_job(monkeypatch):
    def one_job(run, put, machine, value=0, adopts=False):
        job = Job(run)
        if adopts:
            adopt(run.path / f"disk{machine}", run.path / "tape")
        with ocean_of(job) as ocean, monkeypatch.context() as patch:
            patch.setenv("GRIDLINK_RECORD", str(run.path / "tape"))
            with gridlink.join("archiver", grid=NO_LAND, run=run.path / f"disk{machine}") as reader:
                for day in put:
                    put_daily(ocean, [day], value)
                    reader.get("sea", (day + 1) * DAY, timeout=PATIENCE)
        job.stop()

    return one_job


def replay_of(run, monkeypatch):
    monkeypatch.setenv("GRIDLINK_REPLAY", str(run.path / "tape"))
    return gridlink.join("archiver", rank=0, grid=NO_LAND)


def test_a_return_to_a_newer_backup_replays_no_frame_of_a_trial_on_another_machine(
    start_run, recorded_job, monkeypatch
):
    recorded_job(run := start_run(MEANS, up=False), [0], 3)
    back_up(run, "older"), recorded_job(run, [1], 3), back_up(run, "newer")
    restore(run, "older"), recorded_job(run, [1], 2, value=100, adopts=True)
    restore(run, "newer"), recorded_job(run, [2], 3, adopts=True)
    with replay_of(run, monkeypatch) as replay:
        assert replay.get("sea", DAY)["x"].max() == 0
        with pytest.raises(gridlink.DataLost):
            replay.get("sea", 2 * DAY)


def test_a_rank_that_only_changes_machines_loses_no_frame(start_run, recorded_job, monkeypatch):
    run = start_run(MEANS, up=False)
    for day, machine in enumerate([3, 2, 3]):
        recorded_job(run, [day], machine)
    with replay_of(run, monkeypatch) as replay:
        found = [replay.get("sea", (day + 1) * DAY)["x"].max() for day in range(3)]
    assert found == pytest.approx(range(3))
