"""The supervisor finds a crash's cause inside another error, and counts no void close."""

import traceback
from pathlib import Path

import pytest

import gridlink
from gridlink.client.calls.exit_cause import exit_cause
from gridlink.cluster.policy.diagnosis import diagnose
from gridlink.cluster.policy.false_ends import FalseEnds
from gridlink.config.runfile import load
from gridlink.launch.crash_report import Crash, exit_of
from gridlink.launch.tasks import tasks_of
from gridlink.wire.status import RankStatus, Status
from tests.harness import gridlink_command
from tests.support.launch.scripts import job
from tests.support.stories import pair, table


@pytest.fixture
def spec(tmp_path):
    (file := tmp_path / "run.toml").write_text(pair({"command": "true"}))
    return load(file)


def wrapped(kind):
    try:
        try:
            raise gridlink.ReplayMismatch('ocean rank 0: put("out", t=20): its values differ')
        except gridlink.GridlinkError:
            raise kind(1)  # noqa: B904
    except kind as error:
        return error


@pytest.mark.parametrize("kind", [SystemExit, RuntimeError])
def test_a_rank_tells_of_a_mismatch_that_it_has_wrapped(kind):
    assert exit_cause(wrapped(kind)).kind == "ReplayMismatch"


def test_a_mismatch_is_found_in_a_chained_traceback(spec):
    (task,) = tasks_of("ocean", spec.components["ocean"])
    output = "".join(traceback.format_exception(wrapped(RuntimeError)))
    errors = exit_of(Crash(task, 1, output, Path()), output).errors
    assert diagnose(task.key, errors, None).error == "ReplayMismatch"


def test_a_life_that_closes_after_it_was_replaced_has_misled_nobody(spec):
    def misled(ends, ended):
        ocean = RankStatus(component="ocean", rank=0, state="lost", life=1, ended=ended)
        air = RankStatus(component="air", rank=0, state="waiting", inputs={"ocean": 0})
        return list(ends.misled(Status(run="", generation=1, ranks=[ocean, air]), "ocean", [0]))

    assert misled(FalseEnds(spec), True)
    ends = FalseEnds(spec)
    assert not misled(ends, False) and not misled(ends, True)


SLOW_TO_CRASH = """
import os, time
import gridlink
from tests.support.stories import GRID, put, read

link = gridlink.join(os.environ["GRIDLINK_COMPONENT"], grid=GRID)
if link.component == "ocean":
    put(link, *range(0, 200, 10))
elif not os.path.exists("crashed"):
    read(link, 0)
    LAST_CALL
    link.close()
    run = gridlink.RunHandle(os.environ["GRIDLINK_RUN"])
    while (now := run.status()).inputs and "closed" not in [each.kind for each in now.causes]:
        time.sleep(0.05)
    open("crashed", "w").close()
    raise SystemExit(3)
else:
    read(link, *range(10, 200, 10))
link.close()
"""


def crash_after_closing(start_run, last_call="pass", **air):
    command = {"command": "python model.py"}
    run = start_run(pair(command, command | air), up=False)
    (run.path / "model.py").write_text(SLOW_TO_CRASH.replace("LAST_CALL", last_call))
    return run, run.start(gridlink_command("run", run.file, "--dir", run.dir))


@pytest.mark.parametrize("detach_on_close", [False, True])
def test_a_reader_loses_no_step_between_its_close_and_its_crash(start_run, detach_on_close):
    _, process = crash_after_closing(start_run, detach_on_close=detach_on_close)
    assert "Restarting it" in process.result()


def test_if_it_had_detached_itself_every_job_fails_until_it_has_ended_well(start_run):
    run, process = crash_after_closing(start_run, "link.detach()")
    assert process.wait() == 1 and "air was detached" in process.output
    assert (again := job(run)).wait() == 1 and "test `link.detached`" in again.output
    program = run.path / "model.py"
    program.write_text(program.read_text().replace("else:", "elif not link.detached:"))
    assert "Restarting" not in job(run).result()


STOPS_EARLY = """
import os
import gridlink
from tests.support.stories import GRID, put, read

with gridlink.join(os.environ["GRIDLINK_COMPONENT"], grid=GRID) as link:
    put(link, *range(0, 500, 10)) if link.component == "ocean" else read(link, 0)
"""


@pytest.mark.parametrize("detaches", [False, True])
def test_a_reader_that_stops_early_fails_the_job_at_once_unless_it_says_so(start_run, detaches):
    command = {"command": "python model.py"}
    text = pair(command | {"checkpoint_every": 1000}, command | {"detach_on_close": detaches})
    run = start_run(table("timeouts", lost=6) + text, up=False)
    (run.path / "model.py").write_text(STOPS_EARLY)
    process = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    assert process.wait() == (not detaches) and "Restarting" not in process.output
    assert detaches or "gridlink detach air" in process.output
