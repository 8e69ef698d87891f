"""The page shows nothing abandoned, no fault that was none, and no number that misleads."""

import numpy as np
import pytest

from gridlink import Frame
from gridlink.apps.viewer.events import changes
from gridlink.apps.viewer.figures import figures_of
from gridlink.apps.viewer.snapshot import snapshot_of
from gridlink.config.coupling import couplings
from gridlink.config.runfile import parse
from gridlink.wire.status import BrokerStatus, RankStatus, Status
from tests.harness import cli, wait_until
from tests.support.browser import (
    await_guest,
    expect,
    figures,
    point_at,
    start_guest,
    start_viewer,
    visit,
)
from tests.support.viewer import AIR, GRID, VIEWER, put, with_nan

RING = """() => new Uint32Array(map.getContext("2d").getImageData(0, 0, map.width, map.height)
    .data.buffer).filter((pixel) => pixel == 0xffd02fff).length"""


@pytest.fixture(params=["guest", "component"])
def watched(request, start_run, page):
    """A run, its viewer, and the model's link. The page is open."""
    run = start_run(AIR + VIEWER * (request.param == "component"))
    link, options = run.join("air", grid=GRID), ("--stay", "--grid", "12x6")
    if request.param == "guest":
        viewer, place = start_guest(run, *options)
    else:
        viewer, place = start_viewer(run, "--component", "viewer", *options)
    visit(page, place)
    yield run, viewer, link
    link.abort()


def test_a_rewind_takes_the_abandoned_map_alarm_and_colours_off_the_page(watched, page):
    run, viewer, link = watched
    for day, x in enumerate([1.0, 2.0, 1e6, with_nan(1e9)]):
        put(link, day, x)
    expect(page.locator("#time")).to_contain_text("2030-01-04")
    expect(page.locator("#alarms")).to_be_visible()
    run.down()
    wait_until(lambda: "Ctrl-C" in viewer.output)
    assert cli("rewind", "--dir", run.dir, "--to", "2d").returncode == 0
    with run.up().join("air", grid=GRID) as link:
        await_guest(run, viewer)
        expect(page.locator("#time")).to_contain_text("2030-01-02")
        expect(page.locator("#alarms")).to_be_hidden()
        expect(figures(page).first).to_have_text("2")
        ticks = page.locator("#ticks span")
        wait_until(lambda: max(map(float, ticks.all_inner_texts()), default=9) < 3)
        put(link, 2, 3.0)
        expect(figures(page).first).to_have_text("3")
        expect(page.locator("#slider")).to_have_attribute("max", "2")


def test_a_viewer_that_cannot_join_a_rewound_run_shows_nothing_abandoned(start_run, page):
    run = start_run(AIR)
    with run.join("air", grid=GRID) as link:
        viewer, place = start_guest(run, "--stay", "--fields", "x,z", "--grid", "12x6")
        visit(page, place)
        for day, x in enumerate([1.0, 2.0, 1e6, 1e9]):
            put(link, day, x)
        expect(page.locator("#time")).to_contain_text("2030-01-04")
    wait_until(lambda: "Ctrl-C" in viewer.output)
    run.down()
    assert cli("rewind", "--dir", run.dir, "--to", "2d").returncode == 0
    run.file.write_text(AIR.replace(', z = "Pa"', ""))
    assert cli("up", run.file, "--dir", run.dir, "--simulate-machines").returncode == 0
    with run.join("air", grid=GRID):
        wait_until(lambda: "has stopped reading" in viewer.output)
    run.down()
    expect(page.locator("#headline.fault")).to_contain_text("links. The viewer has stopped")
    expect(page.locator("#time")).to_contain_text("2030-01-02")
    expect(figures(page).first).to_have_text("2")
    expect(page.get_by_text("The run was rewound.")).to_have_count(1)


def test_numbers_keep_their_units_apart_and_their_differences(watched, page):
    _, _, link = watched
    rows = np.arange(6)[:, None]
    put(link, 0, z=101325.004 + 0.007 * rows)
    expect(figures(page).first).to_have_text("2")
    for name, reading in (("x", "2"), ("y", "35 (1e-3)"), ("z", "101325.025 Pa")):
        page.locator(f"#fields button[aria-label^={name}]").click()
        expect(page.locator("#title")).to_have_text(name)
        point_at(page, 100, 10)
        expect(page.locator("#pointer b")).to_have_text(reading)
    expect(figures(page).first).to_have_text("101325.004")
    expect(figures(page).last).to_have_text("101325.039")
    page.click("#fit")
    put(link, 1, z=1e-305 * (1 + rows))
    expect(figures(page)).to_have_text(["1e-305", "3.5e-305", "6e-305"])
    ticks = [float(text) for text in page.locator("#ticks span").all_inner_texts()]
    assert len(ticks) > 2 and min(ticks) >= 1e-305 and max(ticks) <= 6e-305


def test_an_alarms_ring_goes_when_its_cell_has_recovered(watched, page):
    _, _, link = watched
    put(link, 0)
    put(link, 1, y=with_nan(35.0))
    wait_until(lambda: page.evaluate(RING) > 50)
    put(link, 2)
    expect(page.locator("#time")).to_contain_text("2030-01-03")
    wait_until(lambda: page.evaluate(RING) == 0)
    page.locator("#slider").fill("1")
    wait_until(lambda: page.evaluate(RING) > 50)


def test_the_key_is_in_no_log(start_run):
    viewer, (_, key) = start_viewer(start_run(AIR), "--grid", "12x6")
    assert key not in viewer.output


def test_a_new_job_is_not_logged_as_losses():
    def status(generation, pids, states, life, state):
        brokers = [
            BrokerStatus(name=f"b{k}", pid=pid, state=each, host="h", data_dir="")
            for k, (pid, each) in enumerate(zip(pids, states.split(), strict=True))
        ]
        ranks = [RankStatus(component="air", rank=0, life=life, state=state)]
        return Status(run="run", generation=generation, brokers=brokers, ranks=ranks)

    seen = [
        status(1, (1, 2, 3), "up up up", 1, "closed"),
        status(1, (4, 2, 3), "up down down", 1, "absent"),
        status(2, (4, 5, 3), "up up down", 1, "absent"),
        status(2, (4, 5, 6), "up up up", 2, "running"),
    ]
    news = [each for k in range(3) for each in changes(seen[k], seen[k + 1])]
    assert {each.severity for each in news} == {"well"}
    assert [each.text for each in news].count("All the brokers have started anew.") == 1


def test_filled_cells_have_no_part_in_the_mean():
    values, fraction = np.full((1, 4), 280.0), np.array([[1.0, 1, 1, 0]])
    (found,) = figures_of(values, np.zeros((1, 4), bool), fraction, np.full(4, 0.25), "cell")
    assert found.mean == 280


@pytest.mark.parametrize(
    ("pair", "mean"), [((350, 20), 5), ((170, -150), -170), ((90, 270), np.nan)]
)
def test_the_mean_of_directions_goes_the_short_way(pair, mean):
    run = parse("""
        components.viewer = { ranks = 1, inputs.air = "air.state" }
        components.air.ranks = 1
        [components.air.outputs.state]
        every = 1
        fields.d = { units = "degree", standard_name = "wind_from_direction" }
    """)
    field = np.ma.masked_array([*pair, np.nan, -999], [False, False, True, False])
    frame = Frame(0, (0, 0), {"d": field}, lambda _: np.array([1.0, 1, 0, 0]))
    snapshot = snapshot_of(run, couplings(run.components)["viewer.air"], frame, np.ones(4))
    assert snapshot.fields["d"].figures[0].mean == pytest.approx(mean, nan_ok=True)
