"""`down` may come while the ranks of a `gridlink run` make no call, and so hear nothing."""

from contextlib import nullcontext

import pytest

from gridlink import RunStopped
from gridlink.client import admin
from gridlink.launch import local
from gridlink.launch.launcher import LocalLauncher
from gridlink.launch.supervisor import AT_CUT
from gridlink.launch.supervisor import run as run_job
from tests.support.launch.lagging import LAGGING, only_the_viewer_is_left
from tests.support.launch.runs import STEPS
from tests.support.launch.supervising import supervise

HASTY, PATIENT = (LAGGING.replace('"8s"', lost) for lost in ('"5s"', '"600s"'))


def stopped(start_run, text, held=True):
    run = start_run(text, up=False)
    if held:
        (run.path / "hold-viewer-6").touch()
    supervisor = supervise(run)
    only_the_viewer_is_left(run)
    run.down()
    return run, supervisor


def test_a_rank_that_hangs_is_ended(start_run):
    _, supervisor = stopped(start_run, HASTY)
    assert supervisor.wait() == 1
    assert "stopped from outside, before viewer" in supervisor.output


@pytest.mark.parametrize("wakes", [False, True])
def test_the_next_job_is_left_alone(start_run, wakes):
    run, supervisor = stopped(start_run, PATIENT)
    brokers = run.up().broker_processes()
    if wakes:
        (run.path / "hold-viewer-6").unlink()
    assert supervisor.wait() == 1
    assert run.broker_processes() == brokers


def test_a_command_that_goes_on_after_its_close_may_finish_beside_the_next_job(start_run):
    more = "&& touch viewer.done && until [ -e go ]; do sleep 0.1; done && sleep 6"
    text = HASTY.replace(f"viewer {STEPS}", f"viewer {STEPS} {more}")
    run, supervisor = stopped(start_run, text, held=False)
    brokers = run.up().broker_processes()
    (run.path / "go").touch()
    assert "All components finished" in supervisor.result()
    assert run.broker_processes() == brokers


def test_a_job_that_resumes_stops_its_own_brokers(start_run):
    (run := start_run(LAGGING)).down()
    supervise(run).result()
    assert not run.broker_processes()


CRASHING = """
import os, gridlink, numpy as np
link = gridlink.join("ocean", grid=gridlink.Grid.rectilinear([0, 180, 360], [-90, 90]))
link.put("out", 0, {"x": np.zeros((1, 2))})
os._exit(3)
"""
CLOSING = """
import gridlink
gridlink.join("ocean", grid=gridlink.Grid.rectilinear([0, 180, 360], [-90, 0, 90])).close()
"""


def test_a_stop_while_an_exit_is_judged_lets_a_closed_rank_finish(start_run, monkeypatch):
    def overtaken(folder, request, *rest, real=admin.supervise):
        if any(process.exit for process in request.report.processes):
            stops.append(local.down(folder))
        return real(folder, request, *rest)

    stops = []
    monkeypatch.setattr(admin, "supervise", overtaken)
    text = '[components.ocean]\nranks = 1\ncommand = "python ocean.py"\n'
    run = start_run(text + 'outputs.out = { every = 1, fields = ["x"] }', up=False)
    (run.path / "ocean.py").write_text(CLOSING)
    assert run_job(LocalLauncher(run.spec, run.folder), cwd=run.path) == 0
    assert stops


def test_a_stop_while_the_ranks_are_ended_for_a_rewind_is_no_finish(start_run, monkeypatch):
    def overtaken(folder, *_, **__):
        local.down(folder)
        raise RunStopped("the run was stopped.")

    monkeypatch.setattr(admin, "rewind", overtaken)
    text = 'storage.recover = "together"\n[components.ocean]\nranks = 1\ncheckpoint_every = 2\n'
    text += 'command = "python ocean.py"\noutputs.out = { every = 1, fields = ["x"] }'
    run = start_run(text, up=False)
    (run.path / "ocean.py").write_text(CRASHING)
    with pytest.raises(RunStopped, match="before ocean rank 0 finished"):
        run_job(LocalLauncher(run.spec, run.folder), cwd=run.path)


@pytest.mark.parametrize("finished", [True, False])
def test_a_machine_that_comes_back_to_a_finished_job_has_not_failed(start_run, finished):
    class Late(LocalLauncher):
        def check_past(self, _):
            local.down(self.folder)
            raise RunStopped("the run was stopped.")

        def has_finished(self):
            return finished

    run = start_run(LAGGING, up=False)
    with nullcontext() if finished else pytest.raises(RunStopped):
        assert run_job(Late(run.spec, run.folder), cwd=run.path) == 0


@pytest.mark.parametrize("has_ranks", [True, False])
def test_such_a_machine_does_not_take_a_job_of_a_chain_for_the_last(start_run, has_ranks):
    class Late(LocalLauncher):
        def tasks(self):
            return super().tasks() if has_ranks else []

        def start(self):
            super().start()
            local.down(self.folder)

        def has_finished(self):
            return True

    run = start_run(LAGGING, up=False)
    assert run_job(Late(run.spec, run.folder), cwd=run.path, length=10) == AT_CUT
