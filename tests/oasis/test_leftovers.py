"""A job that is killed leaves no process, and keeps all the restart files that it replaced."""

import os
from contextlib import suppress

import numpy as np
import psutil
import pytest

from gridlink.oasis import restarts
from gridlink.oasis.roles import Store
from tests.harness import wait_until
from tests.support.oasis.jobs import entry, read_file, write_file


def lives(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def await_end(processes):
    try:
        wait_until(lambda: not any(map(lives, processes)))
    finally:
        for process in filter(lives, processes):
            with suppress(psutil.NoSuchProcess):
                process.kill()


def test_brokers_outlive_their_keeper_but_not_the_job(new_job):
    job = new_job(20, entry("A B"))
    one = job.model("one", 2, "A", "B")
    for time in (0, 10):
        one.put("A", time, [1, time])
        one.get("B", time)
        one.do("await", ["go"])
    one.do("crash_once")
    process = job.start()
    wait_until(lambda: (job.folder / "one.0.out").exists() and one.answers()["get", "B"])
    started = job.brokers()
    (keeper,) = (each for each in started if "gridlink.oasis.keeper" in each.cmdline())
    keeper.kill()
    (job.folder / "go").touch()
    assert process.wait() != 0
    await_end(started)
    assert one.got("B").tolist() == [[1, 0], [1, 10]]


@pytest.mark.parametrize("whom", ["b0", "b1", "keeper"])
def test_a_job_outlasts_a_sigterm_to_a_broker_or_their_keeper(new_job, whom):
    job = new_job(20, entry("A B"))
    one = job.model("one", 2, "A", "B")
    for time in (0, 10):
        one.put("A", time, [1, time])
        one.get("B", time)
        one.do("await", ["go"])
    process = job.start()
    wait_until(lambda: (job.folder / "one.0.out").exists() and one.answers()["get", "B"])
    started = job.brokers()
    (target,) = (each for each in started if "gridlink.oasis.keeper" in each.cmdline())
    if whom != "keeper":
        (target,) = (each for each in target.children() if f'"{whom}"' in each.cmdline()[-1])
    target.terminate()
    await_end([target])
    (job.folder / "go").touch()
    process.result()
    await_end(job.brokers())
    assert one.got("B").tolist() == [[1, 0], [1, 10]]


def test_a_rehearsal_does_not_outlive_gridlink_run(new_job):
    job = new_job(10, entry("A B"))
    one = job.bare_model("one", [[]])
    one.do("await", ["go"])
    one.do("enddef")
    (job.folder / "run.toml").write_text(
        f'[components.one]\noasis = true\nranks = 1\ncommand = "{job.mpirun(one)}"\n'
    )
    process = job.gridlink("run", "run.toml")
    wait_until((job.folder / "one.0.out").exists)
    started = psutil.Process(process.pid).children(recursive=True)
    assert "puppet" in [each.name() for each in started]
    process.popen.kill()
    process.wait()
    (job.folder / "go").touch()
    await_end(started)


def test_the_old_files_are_all_kept_by_the_time_that_the_new_ones_stand(tmp_path, monkeypatch):
    (store := Store(tmp_path / "run")).path.mkdir(parents=True)
    old = {"air/restart.nc": [1.0], "sea/restart.nc": [2.0], "linked.nc": [3.0]}
    (tmp_path / "linked.nc").symlink_to("target.nc")
    for number, (name, values) in enumerate(old.items()):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        write_file((tmp_path / name).resolve(), A=values)
        restarts.stage(store, str(number), name, {"A": np.zeros((1, 1))})
    unlink = os.unlink

    def dying(path):
        unlink(path)
        if path.name == ".gridlink-restarts":
            raise SystemExit

    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(os, "unlink", dying)
        restarts.publish(store, tmp_path, "NETCDF3_CLASSIC")
    restarts.undo_unfinished(tmp_path)
    for name, values in old.items():
        assert read_file(tmp_path / name)["A"].tolist() == [0]
        assert read_file(tmp_path / "run/replaced" / name)["A"].tolist() == values
