"""The supervisor finds a crash's cause inside another error, and counts no void close."""

import traceback
from pathlib import Path

import pytest

import gridlink
from gridlink.client.parting import parting
from gridlink.config.runfile import load
from gridlink.launch.crash_report import Crash, diagnosed
from gridlink.launch.false_ends import FalseEnds
from gridlink.launch.tasks import tasks_of
from gridlink.wire.status import RankStatus, Status
from tests.harness import gridlink_command
from tests.runs.stories import pair, table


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
    assert parting(wrapped(kind)).kind == "ReplayMismatch"


def test_a_mismatch_is_found_in_a_chained_traceback(spec):
    (task,) = tasks_of("ocean", spec.components["ocean"])
    output = "".join(traceback.format_exception(wrapped(RuntimeError)))
    assert diagnosed(Crash(task, 1, output, Path()), output, None).error == "ReplayMismatch"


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
from tests.runs.stories import GRID, put, read

link = gridlink.join(os.environ["GRIDLINK_COMPONENT"], grid=GRID)
if link.component == "ocean":
    put(link, *range(0, 200, 10))
    open("put", "w").close()
elif not os.path.exists("put"):
    read(link, 0)
    link.close()
    while not os.path.exists("put"):
        time.sleep(0.05)
    raise SystemExit(3)
link.close()
"""


def test_a_reader_whose_steps_went_between_its_close_and_its_crash_fails_the_run(start_run):
    command = {"command": "python model.py"}
    run = start_run(table("timeouts", lost=3) + pair(command, command), up=False)
    (run.path / "model.py").write_text(SLOW_TO_CRASH)
    process = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    assert process.wait() == 1 and 'its reads of "ocean" are gone' in process.output
