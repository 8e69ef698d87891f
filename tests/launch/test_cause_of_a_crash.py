"""Whether to restart goes by the error that a rank died of, and not by whatever it has printed."""

import pytest

from gridlink.client import admin
from gridlink.errors import GridlinkError
from tests.harness import wait_until
from tests.support.launch.scripts import job, notes, write
from tests.support.launch.supervising import supervise
from tests.support.stories import GRID, pair, put

RUN = """
[components.ocean]
ranks = 1
command = "python ocean.py"
checkpoint_every = 4
outputs.surface = { every = 1, scalars = true, fields = ["co2"] }
"""
OCEAN = """
import atexit, logging, os, pathlib, numpy as np, gridlink

def once(name):
    return not pathlib.Path(name).exists() and not pathlib.Path(name).touch()

def steps(link):
    for t in range(link.restart_time, 12):
        if t % 4 == 0:
            link.checkpoint(t)
        try:
            link.put("surface", t, {{"co2": np.array(t + 1e-9 * os.getpid())}})
        except gridlink.ReplayMismatch:
            {on_mismatch}
        if t == 5 and once("first"):
            os.kill(os.getpid(), 9)
        if t == {second} and once("second"):
            {death}

{main}
"""
WITH = 'with gridlink.join("ocean") as link: steps(link)'
BARE = 'steps(gridlink.join("ocean"))'


def outcome(start_run, **parts):
    run = start_run(RUN, up=False)
    (run.path / "ocean.py").write_text(OCEAN.format(**parts))
    supervisor = supervise(run)
    return supervisor.wait(), supervisor.output


@pytest.mark.parametrize(
    ("second", "death", "main"),
    [
        (6, "os.kill(os.getpid(), 9)", WITH),
        (6, "raise SystemExit(3)", WITH),
        (6, "1 / 0", BARE),
        (6, "os._exit(3)", BARE),
        (9, "os._exit(3)", BARE),
    ],
)
def test_an_error_that_was_logged_and_survived_is_not_the_cause(start_run, second, death, main):
    survive = 'logging.exception("going on")'
    status, output = outcome(start_run, on_mismatch=survive, second=second, death=death, main=main)
    assert "ReplayMismatch: " in output and status == 0, output


@pytest.mark.parametrize("main", [WITH, BARE])
def test_the_cause_is_found_behind_much_other_output(start_run, main):
    main = f'atexit.register(lambda: print("timer: 0.0 s\\n" * 3000))\n{main}'
    status, output = outcome(start_run, on_mismatch="raise", second=-1, death="pass", main=main)
    assert status == 1 and "A restart would meet the same ReplayMismatch" in output


def test_a_rewind_that_another_has_overtaken_does_not_succeed(start_run, monkeypatch):
    run = start_run(pair(ocean={"checkpoint_every": 10}))
    with run.join("ocean", grid=GRID) as ocean:
        put(ocean, 0)
        ocean.checkpoint(10)
    real = admin.choose_cut

    def overtaken(*arguments):
        monkeypatch.setattr(admin, "choose_cut", real)
        admin.rewind(run.folder, 10)
        return real(*arguments)

    monkeypatch.setattr(admin, "choose_cut", overtaken)
    with pytest.raises(GridlinkError, match="t=0 is not on record"):
        admin.rewind(run.folder, 0)


REPLAYING_OCEAN = """
with join() as link:
    for t in link.times(10):
        link.put("out", t, {"x": [float(t)]})
        if t == 20:
            until("never")
"""
PLAIN_READER = """
with join() as link:
    try:
        for t in range(link.next_time("ocean"), 200, 10):
            link.get("ocean", t)
            if t == 20:
                once("read")
    except gridlink.DataLost as error:
        if "lost_reads" in str(error):
            note(1)
        raise
"""


def test_a_reader_that_is_refused_after_both_holders_are_lost_ends_the_job_at_once(start_run):
    ocean = {"command": "python ocean.py", "checkpoint_every": 100}
    run = start_run("run.end = 200\n" + pair(ocean, {"command": "python air.py"}), up=False)
    write(run, ocean=REPLAYING_OCEAN, air=PLAIN_READER)
    supervisor = job(run, "--brokers", 5, "--simulate-machines", "--restarts", 5)
    wait_until((run.path / "read").exists)
    for name in (holders := run.holders("ocean")):
        run.pause_broker(name)
    run.kill_broker(*holders)
    assert supervisor.wait() == 1, supervisor.output
    assert "A restart would meet the same DataLost." in supervisor.output
    assert "gridlink rewind" in supervisor.output and notes(run, "air") == [1]


EDITED_OCEAN = """
is_edited = os.path.exists("edited")
grid = gridlink.Grid.rectilinear(range(4), [0, 1], mask=[[True, True, {mask}]])
with gridlink.join(name, grid=grid, cells={cells}) as link:
    for t in link.times(10):
        link.put("out", t, {{"x": [float(t)] * 3}})
        link.checkpoint(t + 10)
"""


@pytest.mark.parametrize("starts_ranks", [False, True])
@pytest.mark.parametrize(
    ("mask", "cells", "option"),
    [
        ("not is_edited", "[0, 1, 2]", "--remask"),
        ("True", "[2, 1, 0] if is_edited else [0, 1, 2]", "--redecompose"),
    ],
)
def test_a_model_whose_masks_or_cells_have_changed_is_not_restarted(
    start_run, mask, cells, option, starts_ranks
):
    text = f"""
    run.end = 20
    [components.ocean]
    ranks = 1
    command = "GRIDLINK_RANK=0 python ocean.py"
    starts_ranks = {str(starts_ranks).lower()}
    checkpoint_every = 10
    outputs.out = {{ every = 10, fields = ["x"] }}
    """
    run = start_run(text, up=False)
    write(run, ocean=EDITED_OCEAN.format(mask=mask, cells=cells))
    first = job(run, "--for", 10)
    assert first.wait() == 75, first.output
    (run.path / "edited").touch()
    refused = job(run)
    assert refused.wait() == 1, refused.output
    assert "Restarting" not in refused.output
    [verdict] = [line for line in refused.output.splitlines() if line.startswith("RunFailed")]
    assert "A restart would meet the same ConfigError." in verdict and option in verdict
    last = job(run, option)
    assert last.wait() == 0, last.output
