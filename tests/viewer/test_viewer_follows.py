"""The page follows the viewer and the run through restarts, or says that it is stale."""

import json
import re
import shutil
import signal
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pytest

import gridlink
from gridlink import RunHandle
from gridlink.apps.viewer.watcher import Watcher
from gridlink.config.runfile import parse
from gridlink.wire.status import RankStatus, Status
from tests.harness import cli, gridlink_command, wait_until
from tests.support.archive import ocean
from tests.support.archive.ocean import OCEAN, PERIOD
from tests.support.browser import (
    ask,
    await_guest,
    expect,
    figures,
    point_at,
    start_guest,
    start_viewer,
    visit,
)
from tests.support.edits.editing import edit
from tests.support.ports import free_port

PATIENT = OCEAN + '[timeouts]\nlost = "1h"\n'
"""No dead guest is dropped within a test."""
SST = {"sea": {"from": "ocean.surface", "fields": ["sst"]}}


def put_latitudes(link, step):
    latitudes = np.repeat(np.arange(-75.0, 90, 30), 12).reshape(6, 12)
    link.put("surface", step * PERIOD, ocean.fields(0) | {"sst": latitudes + step})


def test_an_open_tab_takes_the_address_of_a_viewer_that_returns_on_another_grid(start_run, page):
    run, port = start_run(PATIENT), free_port()
    with run.join("ocean", grid=ocean.grid()) as link:
        viewer, place = start_guest(run, "--port", port, "--grid", "12x6")
        visit(page, place)
        put_latitudes(link, 0)
        expect(figures(page).first).to_have_text("-75")
        viewer.kill()
        wait_until(lambda: any(rank.state == "lost" for rank in run.status().ranks))
        _, place = start_guest(run, "--port", port, "--grid", "12x6", "--region", "0,360,0,90")
        expect(page.locator("#refusal")).to_contain_text("Another viewer")
        visit(page, place)
        for step in range(1, 9):  # More than the killed viewer would let by.
            put_latitudes(link, step)
        expect(figures(page).first).to_have_text("23")
        point_at(page, 200, 12)  # Just above the middle of the map.
        expect(page.locator("#pointer")).to_contain_text("53 K52.5°N")


def test_the_page_says_when_the_viewer_is_frozen_and_follows_a_resumed_run(start_run, page):
    run = start_run(PATIENT)
    live = page.locator("#live[aria-pressed=true]")
    with run.join("ocean", grid=ocean.grid()) as link:
        viewer, place = start_guest(run, "--stay", "--grid", "12x6")
        visit(page, place)
        put_latitudes(link, 0)
        expect(figures(page).first).to_have_text("-75")
        viewer.pause()
        expect(page.locator("#headline.fault")).to_contain_text("The viewer")
        expect(live).to_be_hidden()
        viewer.resume()
        expect(live).to_be_visible()
        run.down()
        expect(page.locator("#headline")).to_contain_text("The run was stopped before")
        expect(live).to_be_hidden()
    run.up()
    with run.join("ocean", grid=ocean.grid()) as link:
        await_guest(run, viewer)
        put_latitudes(link, 1)
        expect(figures(page).first).to_have_text("-74")
        expect(live).to_be_visible()
        page.locator("#slider").fill("0")
        expect(figures(page).first).to_have_text("-75")


def test_a_component_that_stays_rejoins_the_resumed_run_rather_than_hold_it(start_run):
    run = start_run(PATIENT + '[components.viewer]\nranks = 1\ninputs.sea = "ocean.surface"')
    viewer, _ = start_viewer(run, "--component", "viewer", "--stay", "--grid", "12x6")
    with run.join("ocean", grid=ocean.grid()) as link:
        ocean.put_days(link, 0, 2)
    wait_until(lambda: "Ctrl-C" in viewer.output)
    run.down()
    run.up()
    with run.join("ocean", grid=ocean.grid()) as link:
        ocean.put_days(link, 2, 5)
    wait_until(lambda: viewer.output.count("Ctrl-C") == 2)


def test_a_viewer_that_stays_never_takes_another_run_in_its_folder_for_its_own(start_run, page):
    run = start_run(PATIENT)
    viewer, place = start_guest(run, "--stay", "--grid", "12x6")
    visit(page, place)
    run.down()
    shutil.rmtree(run.dir)
    run.up().down()
    run.up()
    expect(page.locator("#headline")).to_contain_text("was removed")
    assert viewer.alive
    assert [each.name for each in run.status().components] == ["ocean"]


CRASHING = """
import gridlink, numpy
from tests.support.archive import ocean
link = gridlink.join("ocean", grid=ocean.grid())
ocean.put_days(link, 0, 2)
sst = numpy.full((6, 12), 280.0)
sst[4, 7] = numpy.nan
link.put("surface", 9 * ocean.PERIOD, ocean.fields(0) | {"sst": sst})
raise FloatingPointError
"""


def test_a_viewer_that_stays_keeps_its_history_when_the_model_crashes_under_run(start_run, page):
    text = OCEAN.replace("ranks = 1", f'ranks = 1\ncommand = "{sys.executable} ocean.py"')
    text += '[components.viewer]\nranks = 1\ninputs.sea = "ocean.surface"\n'
    run = start_run(text + 'command = "gridlink view --stay --grid 12x6"', up=False)
    (run.path / "ocean.py").write_text(CRASHING)
    supervisor = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    wait_until(lambda: "viewer stays" in supervisor.output or not supervisor.alive)
    assert "FloatingPointError" in supervisor.output
    assert not run.broker_processes()
    page.goto((run.dir / "viewer.url").read_text())
    expect(page.locator("#headline")).to_contain_text("The run has failed: ocean rank 0 exited")
    expect(page.locator("#alarms")).to_contain_text("NaN first at 2030-02-01 06:00, at 45°N 135°W")
    expect(page.locator("#slider")).to_have_attribute("max", "9")
    supervisor.signal(signal.SIGINT)
    assert supervisor.wait() == 1
    expect(page.locator("#headline")).to_contain_text("The viewer has exited")


WAITING = """
import gridlink, pathlib, time
from tests.support.archive import ocean
with gridlink.join("ocean", grid=ocean.grid()) as link:
    ocean.put_days(link, 0, 2)
    while not pathlib.Path(__file__).with_name("go").exists():
        time.sleep(0.05)
    ocean.put_days(link, 2, 3)
"""


@pytest.mark.parametrize(("is_stopped", "words"), [(False, "has finished"), (True, "was stopped")])
def test_a_viewer_stays_beyond_a_job_that_finishes_or_is_stopped(start_run, is_stopped, words):
    text = OCEAN.replace("ranks = 1", f'ranks = 1\ncommand = "{sys.executable} ocean.py"')
    text += '[components.viewer]\nranks = 1\ninputs.sea = "ocean.surface"\n'
    run = start_run(text + 'command = "gridlink view --stay --grid 12x6"', up=False)
    (run.path / "ocean.py").write_text(WAITING)
    supervisor = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    wait_until((run.dir / "viewer.url").exists)
    wait_until(lambda: any(f"t={9 * PERIOD}" in rank.call for rank in run.status().ranks))
    if is_stopped:
        assert cli("down", "--dir", run.dir).returncode == 0
    (run.path / "go").touch()
    wait_until(lambda: "viewer stays" in supervisor.output or not supervisor.alive)
    place = (run.dir / "viewer.url").read_text().strip().split("/#key=")
    wait_until(lambda: words in json.load(ask(*place, "status"))["headline"]["text"])
    assert not run.broker_processes()
    supervisor.signal(signal.SIGINT)
    assert supervisor.wait() == is_stopped


def test_a_guest_that_stays_shows_a_field_that_the_next_job_adds(start_run):
    text = '[components.ocean]\nranks = 1\noutputs.out = { every = 1, fields = ["x"] }'
    viewer, place = start_guest(run := start_run(text), "--stay", "--grid", "12x6")
    run.down()
    await_guest(edit(run, text.replace('"x"', '"x", "y"')).up(), viewer)
    (entry,) = json.load(ask(*place, "catalogue"))["inputs"]
    assert [field["name"] for field in entry["fields"]] == ["x", "y"]


def test_a_rank_that_only_attaches_anew_is_not_called_lost(tmp_path, monkeypatch):
    """It does so again and again while two brokers are down."""
    handle = RunHandle(tmp_path)
    monkeypatch.setattr(handle, "spec", lambda: parse(OCEAN))
    watcher = Watcher(handle)

    def is_called_lost(state):
        ranks = [RankStatus(component="ocean", rank=0, state=state, holders=["b1"], life=1)]
        monkeypatch.setattr(handle, "status", lambda _: Status(run="bay", ranks=ranks))
        return bool(re.search("lost 1 rank|has no process", repr(watcher._look())))

    states = "running", "lost", "running", "lost", "lost"
    assert list(map(is_called_lost, states)) == [False, False, False, False, True]


def test_two_viewers_on_different_maps_both_read_the_run(start_run):
    run = start_run(PATIENT)
    with run.join("ocean", grid=ocean.grid()) as link:
        viewers = [start_guest(run, "--grid", size)[0] for size in ("12x6", "24x12")]
        ocean.put_days(link, 0, 3)
    assert [viewer.wait() for viewer in viewers] == [0, 0]


def test_detach_frees_the_run_from_a_killed_viewer_that_was_given_a_number(start_run):
    run = start_run(PATIENT)
    with run.join("ocean", grid=ocean.grid()) as link:
        for ending in (signal.SIGTERM, signal.SIGKILL):
            viewer, _ = start_guest(run, "--grid", "12x6")
            viewer.signal(ending)
            viewer.wait()
        wait_until(lambda: any(rank.state == "lost" for rank in run.status().ranks))
        done = cli("detach", "guest_viewer", "--dir", run.dir)
        assert (done.returncode, done.stdout) == (0, "Detached guest_viewer-2.\n")
        ocean.put_days(link, 0, 3)


def test_detach_of_a_guest_that_has_left_fails_and_names_its_living_namesake(start_run):
    run = start_run(PATIENT)
    gridlink.attach("notebook", SST, grid=ocean.grid(), run=run.dir).close()
    with gridlink.attach("notebook", SST, grid=ocean.grid(), run=run.dir):
        done = cli("detach", "notebook", "--dir", run.dir)
        assert done.returncode == 1
        assert "notebook-2" in done.stderr
        assert "notebook-2" in [each.name for each in run.status().components]


def test_many_tabs_ask_a_run_of_ten_thousand_ranks_as_one_would(tmp_path, monkeypatch):
    run = parse('components.a = { ranks = 10_000, outputs.out = { every = 1, fields = ["x"] } }')
    handle = RunHandle(tmp_path)
    monkeypatch.setattr(handle, "spec", lambda: run)
    asked = []

    def answer(_, timeout):
        asked.append(clock.now)
        return Status(run="run")

    class Event(threading.Event):
        def wait(self, seconds):
            """Each second of this clock, tabs ask."""
            for _ in range(round(seconds)):
                if not self.is_set():
                    clock.now += 1
                    watcher.latest()
            if clock.now >= 30:
                super().wait()

    clock = SimpleNamespace(now=0)
    faked = SimpleNamespace(Event=Event, Thread=threading.Thread)
    monkeypatch.setattr("gridlink.apps.viewer.watcher.threading", faked)
    monkeypatch.setattr("gridlink.client.admin.status", answer)
    watcher = Watcher(handle)
    with watcher.watching():
        wait_until(lambda: clock.now >= 30)
    assert asked == [0, 10, 20]
