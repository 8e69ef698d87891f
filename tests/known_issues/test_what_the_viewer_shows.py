"""The page loses snapshots, and has a card and a label that mislead."""

import json
import sys

from tests.apps.browser import ask, await_guest, start_guest, start_viewer
from tests.apps.test_viewer_is_truthful import AIR, GRID, VIEWER, put
from tests.harness import wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.runs.test_edits import edit

FREEZES = """
import gridlink, itertools, os, signal, sys, time
from tests.apps.test_viewer_is_truthful import GRID, put
link = gridlink.join("air", grid=GRID, run=sys.argv[1])
for day in itertools.count():
    time.sleep(0.2), put(link, day)
    if os.path.exists(sys.argv[2]):
        signal.raise_signal(signal.SIGSTOP)
"""


def labels(place):
    (entry,) = json.load(ask(*place, "catalogue"))["inputs"]
    return [each["label"] for each in json.load(ask(*place, f"times?input={entry['name']}"))]


@open_bug("viewer-04-a-dropped-field-takes-all-snapshots")
def test_snapshots_stay_when_the_next_job_drops_another_field(start_run):
    run = start_run(AIR)
    with run.join("air", grid=GRID) as link:
        viewer, place = start_guest(run, "--stay", "--grid", "12x6")
        put(link, 0), put(link, 1), link.checkpoint(2 * 86400)
    wait_until(lambda: "Ctrl-C" in viewer.output)
    before = labels(place)
    assert len(before) == 2
    run.down()
    with edit(run, AIR.replace(', z = "Pa"', "")).up().join("air", grid=GRID):
        await_guest(run, viewer)
        after = labels(place)
    promised(after == before, after)


@open_bug("viewer-05-a-frozen-model-keeps-its-speed")
def test_the_card_of_a_model_that_is_known_to_be_frozen_does_not_keep_its_speed(start_run):
    _, place = start_guest(run := start_run(AIR), "--grid", "12x6")
    run.start([sys.executable, "-c", FREEZES, run.dir, run.path / "freeze"])

    def card(finding=""):
        seen = json.load(ask(*place, "status"))["seen"]
        if seen["old"] or finding not in str(seen["overview"]["findings"]):
            return {}
        (air,) = (each for each in seen["overview"]["components"] if each["name"] == "air")
        return air | {"held": "air" in seen["held"]}

    wait_until(lambda: card().get("sypd"))
    (run.path / "freeze").touch()
    air = wait_until(lambda: card("stopped by a signal"))
    promised(air["held"] or not (air["sypd"] and "running" in air["states"]), air)


@open_bug("viewer-06-three-months-read-as-two")
def test_a_mean_of_three_monthly_puts_is_not_labelled_as_two_months(start_run):
    season = '{ from = "air.state", every = "3mo", reduce = "mean" }'
    text = AIR.replace('checkpoint_every = "2d"', "").replace('"1d"', '"1mo"')
    run = start_run(text + VIEWER.replace('"air.state"', season))
    _, place = start_viewer(run, "--component", "viewer", "--stay", "--grid", "12x6")
    with run.join("air", grid=GRID) as link:
        for day in 0, 31, 59, 90:
            link.put("state", day * 86400, dict.fromkeys("xyz", 1.0 * GRID.index))
    (label,) = wait_until(lambda: labels(place))
    promised(label != "mean of 2030-02-01 00:00 to 2030-04-01 00:00", label)
