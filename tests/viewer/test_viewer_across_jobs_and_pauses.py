"""The page keeps its maps through an edit, and its cards and labels say just what is so."""

import shutil
import subprocess
import sys

import pytest

from tests.harness import gridlink_command, wait_until
from tests.support.browser import (
    await_guest,
    expect,
    figures,
    start_guest,
    start_viewer,
    visit,
)
from tests.support.edits.editing import edit
from tests.support.ports import free_port
from tests.support.viewer import AIR, GRID, VIEWER, put, with_nan

FREEZES = """
import gridlink, itertools, os, signal, sys, time
from tests.support.viewer import GRID, put
link = gridlink.join("air", grid=GRID, run=sys.argv[1])
for day in itertools.count():
    time.sleep(0.2), put(link, day)
    if os.path.exists(sys.argv[2]):
        signal.raise_signal(signal.SIGSTOP)
"""
TWO_DAYS = """
import gridlink
from tests.support.viewer import GRID, put
with gridlink.join("air", grid=GRID) as link:
    day = link.restart_time // 86400
    put(link, day), put(link, day + 1), link.checkpoint((day + 2) * 86400)
"""


def test_snapshots_stay_when_the_next_job_changes_other_fields(start_run, page):
    run = start_run(AIR)
    with run.join("air", grid=GRID) as link:
        viewer, place = start_guest(run, "--stay", "--grid", "12x6")
        visit(page, place)
        put(link, 0, x=5.0), put(link, 1, 6.0, with_nan(1), with_nan(1)), link.checkpoint(2 * 86400)
    wait_until(lambda: "Ctrl-C" in viewer.output)
    run.down()
    with edit(run, AIR.replace("z =", "zonal =")).up().join("air", grid=GRID) as link:
        await_guest(run, viewer)
        link.put("state", 2 * 86400, dict.fromkeys(["x", "y", "zonal"], 7.0 + 0 * GRID.index))
        expect(figures(page).first).to_have_text("7")
        expect(page.locator("#slider")).to_have_attribute("max", "2")
        expect(page.locator("#alarms button")).to_have_count(1)
        page.locator("#slider").fill("0")
        expect(figures(page).first).to_have_text("5")
        page.locator("#fields button", has_text="zonal").click()
        expect(page.locator("#time")).to_contain_text("2030-01-03")
        expect(page.locator("#slider")).to_have_attribute("max", "0")


def test_the_card_of_a_model_that_is_known_to_be_frozen_does_not_keep_its_speed(start_run, page):
    visit(page, start_guest(run := start_run(AIR), "--grid", "12x6")[1])
    model = run.start([sys.executable, "-c", FREEZES, run.dir, order := run.path / "freeze"])
    card = page.locator("#components .card", has_text="air")
    expect(card).to_contain_text("SYPD")
    order.touch()
    expect(card).to_contain_text("1 suspended")
    assert not {"SYPD", "running"} & {*card.inner_text().split()}
    order.unlink(), model.resume()
    expect(card).to_contain_text("SYPD")


def test_a_mean_of_three_monthly_puts_says_so(start_run, page):
    season = '{ from = "air.state", every = "3mo", reduce = "mean" }'
    text = AIR.replace('checkpoint_every = "2d"', "").replace('"1d"', '"1mo"')
    run = start_run(text + VIEWER.replace('"air.state"', season))
    visit(page, start_viewer(run, "--component", "viewer", "--stay", "--grid", "12x6")[1])
    with run.join("air", grid=GRID) as link:
        for day in 0, 31, 59, 90:
            link.put("state", day * 86400, dict.fromkeys("xyz", 1.0 * GRID.index))
    label = "mean of the 3 puts from 2030-02-01 00:00 through 2030-04-01 00:00"
    expect(page.locator("#time")).to_have_text(label)


@pytest.mark.parametrize("folder", ["kept", "deleted and restored", "moved and restored"])
def test_the_next_job_takes_over_from_a_viewer_of_the_run_file_that_stays(start_run, folder):
    text = AIR.replace("ranks = 1", f'ranks = 1\ncommand = "{sys.executable} air.py"')
    command = f"gridlink view --stay --grid 12x6 --port {free_port()}"
    run = start_run(f'{text}{VIEWER}command = "{command}"', up=False)
    (run.path / "air.py").write_text(TWO_DAYS)

    def job():
        started = run.start(gridlink_command("run", run.file, "--dir", run.dir))
        wait_until(lambda: "viewer stays" in started.output or not started.alive)
        assert started.alive, started.output
        return started

    first = job()
    if folder != "kept":
        subprocess.run(["cp", "-a", run.dir, backup := run.path / "backup"], check=True)
        shutil.rmtree(run.dir) if "deleted" in folder else run.dir.rename(run.path / "old")
        backup.rename(run.dir)
    job()
    assert first.wait() == 0
