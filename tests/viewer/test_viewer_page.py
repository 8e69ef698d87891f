"""Daily work with the viewer: by keyboard and touch, in narrow windows, and when runs end."""

import json
import re

import numpy as np
import pytest

from gridlink import Grid
from tests.harness import Run, wait_until
from tests.support.archive import ocean
from tests.support.archive.ocean import OCEAN
from tests.support.browser import (
    ask,
    expect,
    figures,
    point_at,
    start_guest,
    start_viewer,
    visit,
)
from tests.support.ports import free_port

LONG = ["surface_downward_eastward_stress_on_ice", "surface_downward_northward_stress_on_ice"]
AIR = f"""
run.start = "2030-01-01 18:00:00"
components.viewer = {{ ranks = 1, inputs = {{ fast = "air.fast", slow = "air.slow" }} }}
[components.air]
ranks = 1
outputs.fast = {{ every = "30min", fields = {{ heat = "K", wind = {{ levels = 5 }} }} }}
outputs.slow = {{ every = "6h", fields = {LONG} }}
"""
GLOBE = Grid.rectilinear(np.linspace(0, 360, 361), np.linspace(-90, 90, 181))
HEAT = np.arange(180.0)[:, None] + np.arange(360) / 1000
"""The whole part is the row, and the rest the column."""
AS_COMPONENT = "--component", "viewer"


def put_air(link, steps):
    for step in steps:
        heat, wind = HEAT.copy(), np.arange(5.0)[:, None, None] + np.zeros_like(HEAT)
        if step >= 5:
            wind[3, 135, 10 : step + 6] = np.nan
        if step == 12:
            heat[20, 20] = 1e22
        link.put("fast", step * 1800, {"heat": heat, "wind": wind})
        if step % 12 == 0:
            link.put("slow", step * 1800, dict.fromkeys(LONG, HEAT))


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    """A viewer that stays, after six hours of a model that went bad at 20:30."""
    run = Run(tmp_path_factory.mktemp("air"), AIR)
    try:
        viewer, place = start_viewer(run.up(), *AS_COMPONENT, "--stay")
        with run.join("air", grid=GLOBE) as link:
            put_air(link, range(13))
        wait_until(lambda: "Ctrl-C" in viewer.output)
        yield place
    finally:
        run.close()


@pytest.fixture
def opened(served, page):
    visit(page, served)
    expect(page.locator("#time")).to_have_text("2030-01-02 00:00")
    return page


def place_under_pointer(page):
    lat, north, lon, east = re.search(
        r"([\d.]+)°([NS]) ([\d.]+)°([EW])", page.inner_text("#pointer .quiet")
    ).groups()
    return float(lon) * (-1) ** (east == "W"), float(lat) * (-1) ** (north == "S")


def test_the_keyboard_reads_plots_and_moves_the_map_and_the_slider_speaks_its_date(opened):
    page, keys, reading = opened, opened.keyboard, opened.locator("#reading")
    stops = []
    while "slider" not in stops:
        keys.press("Tab")
        stops.append(page.evaluate("document.activeElement.id"))
    assert stops[-3:] == ["map", "play", "slider"]
    assert len(stops) <= 5
    keys.press("ArrowLeft")
    expect(page.locator("#slider")).to_have_attribute("aria-valuetext", "2030-01-01 23:30")

    def cell_after(*presses):
        for key in presses:
            keys.press(key)
        row, column = divmod(round(float(reading.text_content().split()[0]) * 1000), 1000)
        return np.array([column, row])

    start = cell_after("Shift+Tab", "Shift+Tab")
    column, row = cell_after("ArrowUp", "ArrowUp", "ArrowLeft", "Enter")
    assert [column, row] == list(start + np.array([-1, 2]))
    expect(page.locator("#place")).to_contain_text(f"{HEAT[row, column]:g} K")
    far, near = (
        np.diff([cell_after(*zoom, "Shift+ArrowRight"), cell_after("Shift+ArrowRight")], axis=0)
        for zoom in ("", "+++")
    )
    assert far[0, 0] > 3 * near[0, 0] > 0
    page.get_by_role("button", name="heat").press("ArrowDown")
    expect(page.locator("#title")).to_have_text("wind")


def test_the_wheel_and_a_pinch_zoom_about_the_place_pointed_at(opened):
    page = opened
    touch = page.context.new_cdp_session(page)

    def wheel(x, y):
        for _ in range(9):
            page.mouse.wheel(0, -100)

    def pinch(x, y):
        for kind, gap in ("Start", 8), ("Move", 20), ("Move", 60), ("End", 0):
            fingers = [{"x": x, "y": y + side * gap, "id": side + 1} for side in (-1, 1) if gap]
            touch.send("Input.dispatchTouchEvent", {"type": f"touch{kind}", "touchPoints": fingers})

    page.evaluate("() => { onmousemove = (event) => { window.mouse = [event.x, event.y]; }; }")
    for zoom in wheel, pinch:
        page.click("#whole")
        point_at(page, 357.5, 54.5)
        before, (x, y) = place_under_pointer(page), page.evaluate("mouse")
        zoom(x, y)
        page.mouse.move(x - 60, y)
        west = place_under_pointer(page)
        page.mouse.move(x, y)
        assert place_under_pointer(page) == pytest.approx(before, abs=1)
        assert 2 <= before[0] - west[0] <= 5


@pytest.mark.parametrize("width", [375, 700, 900])
def test_a_narrow_window_shows_everything_whole(opened, width):
    page = opened
    page.set_viewport_size({"width": width, "height": 700})
    page.get_by_role("button", name=LONG[1]).tap()
    expect(page.locator("#title")).to_have_text(LONG[1])
    page.locator("#map").tap()
    expect(page.locator("#plot")).to_be_visible()
    for part in ("#slider", "#title", "#map"):
        assert page.locator(part).bounding_box()["width"] >= 250
    cut = page.evaluate(
        """() => [...document.querySelectorAll("#app, #app *:not(.unseen, #marks, #legend *)")]
            .filter((each) => each.clientWidth && each.scrollWidth > each.clientWidth + 1
                || each.getBoundingClientRect().right > innerWidth)
            .map((each) => each.id || each.outerHTML.slice(0, 80))"""
    )
    assert cut == []


def test_mistakes_are_named_and_a_reload_or_another_output_keeps_the_view(opened):
    page, mistakes = opened, opened.locator("#mistakes")
    page.get_by_role("button", name="wind").click()
    page.fill("#level", "2")
    page.fill("#level", "9")
    expect(mistakes).to_have_text("The levels of wind are 0 to 4. The map still shows level 2.")
    page.fill("#level", "2")
    page.fill("#low", "300")
    page.fill("#high", "280")
    expect(mistakes).to_contain_text("lower limit must be below")
    page.fill("#low", "0")
    expect(mistakes).to_be_hidden()
    page.locator("#slider").fill("3")
    expect(page.locator("#time")).to_have_text("2030-01-01 19:30")
    page.get_by_role("button", name=LONG[0]).click()
    expect(page.locator("#time")).to_have_text("2030-01-01 18:00")
    page.get_by_role("button", name="wind").click()
    expect(page.locator("#time")).to_have_text("2030-01-01 19:30")
    page.click("#in")
    page.click("#map", position={"x": 200, "y": 100})
    expect(page.locator("#place")).to_contain_text(": 2")
    page.mouse.move(0, 0)
    before = page.inner_text("main"), page.evaluate("map.toDataURL()")
    page.reload()
    expect(page.locator("#place")).to_be_visible()
    wait_until(lambda: (page.inner_text("main"), page.evaluate("map.toDataURL()")) == before)


def test_the_first_nan_is_named_and_marked_and_colours_can_be_fitted_to_a_healthy_hour(opened):
    page = opened
    expect(page.locator("#alarms span")).to_have_text(
        "wind of air.fast is NaN first at 2030-01-01 20:30, level 3, at 45.5°N 10.5°E"
    )
    expect(page.locator("#marks span")).to_have_attribute("style", re.compile(r"left: 41\.6"))
    ring = """() => new Uint32Array(map.getContext("2d").getImageData(0, 0, map.width, map.height)
        .data.buffer).filter((pixel) => pixel == 0xffd02fff).length"""
    assert page.evaluate(ring) > 50
    expect(figures(page).last).to_have_text("1e+22")
    page.locator("#slider").fill("0")
    expect(figures(page).last).to_have_text("179.359")
    assert page.evaluate(ring) == 0
    page.click("#fit")
    assert 100 < float(page.locator("#ticks span").last.inner_text()) < 180
    page.get_by_role("button", name="Show").click()
    expect(page.locator("#place")).to_have_text("wind at 45.5°N 10.5°E: NaN")
    expect(page.locator("#time")).to_have_text("2030-01-01 20:30")
    expect(page.locator("#subtitle")).to_contain_text("level 3")


def test_nan_over_land_hides_no_later_nan(start_run):
    run = start_run(OCEAN)
    with run.join("ocean", grid=Grid.rectilinear(ocean.LON, ocean.LAT)) as link:
        _, place = start_guest(run, "--grid", "12x6")
        for step in range(4):
            sst = np.where(ocean.SEA, 280.0, np.nan)
            sst[4, 7] = np.inf if step >= 2 else 280
            link.put("surface", step * ocean.PERIOD, ocean.fields(0) | {"sst": sst})
        wait_until(lambda: len(json.load(ask(*place, "times?input=ocean_surface"))) == 4)
        alarms = json.load(ask(*place, "status"))["alarms"]
    assert [(each["time"], each["cells"]) for each in alarms] == [(43200, 1), (0, 5)]
    assert (alarms[0]["lon"], alarms[0]["lat"], alarms[0]["value"]) == (225, 45, "infinite")


def test_a_tab_opens_each_run_on_its_port_or_gives_the_true_cause(start_run, page):
    first, second, port = start_run(OCEAN), start_run(AIR), free_port()
    viewer, (address, key) = start_guest(first, "--port", port)
    page.goto(address)
    page.fill("#token", f"{address}/#key={key}")
    page.get_by_role("button", name="Open the run").dblclick()
    expect(page.locator("#notice")).to_contain_text("Waiting")
    expect(page.locator("nav button")).to_have_count(2)
    viewer.kill()
    expect(page.locator("#headline")).to_contain_text("The viewer does not answer")
    expect(page.locator("#slider")).to_be_disabled()
    viewer, place = start_viewer(second, "--port", port)
    expect(page.locator("#refusal")).to_contain_text("Another viewer")
    viewer.pause()
    page.fill("#token", "{}/#key={}".format(*place))
    page.press("#token", "Enter")
    expect(page.locator("#refusal")).to_contain_text("does not answer")
    page.fill("#token", "ключ")
    page.press("#token", "Enter")
    viewer.resume()
    expect(page.locator("#refusal")).to_contain_text("not this viewer's address")
    visit(page, place)
    expect(page.locator("nav button")).to_have_count(4)


def test_the_page_logs_lost_brokers_and_says_when_the_run_is_held(start_run, page):
    run = start_run(OCEAN)
    components, events = page.locator("#components"), page.locator("#events")
    link = run.join("ocean", grid=ocean.grid())
    try:
        visit(page, start_guest(run, "--grid", "12x6")[1])
        ocean.put_days(link, 0, 1)
        expect(components).to_contain_text("1 running")
        run.kill_broker("b2")
        run.up()
        told = "b2 was lost, and has restarted|b2 has restarted.*b2 was lost"  # In one or two.
        expect(events).to_contain_text(re.compile(told))
        run.kill_broker("b1", "b2")
        expect(page.locator("#headline")).to_contain_text("The run is held")
        expect(components.get_by_text("1 held")).to_have_count(2)
        expect(components).not_to_contain_text("running")
        run.kill_broker("b0")
        expect(page.locator("#headline")).to_contain_text("its brokers do not answer")
        expect(page.locator("#age")).to_contain_text("As it was at")
        expect(events).to_contain_text("b2 was lost")
        expect(page.locator("#time")).to_have_text("2030-01-31 00:00")
    finally:
        link.abort()


REGION = Grid.rectilinear(np.linspace(-12, 6, 37), np.linspace(48, 62, 29))
CLASSES = """
[components.land]
ranks = 1
outputs.fast = { every = "30min", fields = ["soil"] }
outputs.slow = { every = "6h", fields = ["snow"] }
"""


def put_land(link):
    soil = np.random.default_rng(0).choice([1.0, 9, 17], (28, 36))
    for t in range(0, 21601, 1800):
        link.put("fast", t, {"soil": soil})
        if link.due("slow", t):
            link.put("slow", t, {"snow": np.ones_like(soil)})


@pytest.mark.parametrize("every", [(), ("--every", "30min")])
def test_a_guest_maps_a_models_own_region_and_shows_every_step_and_class(start_run, every):
    run = start_run(CLASSES)
    cells = REGION.cells().corner_degrees()
    with run.join("land", grid=Grid.polygons(*(each.reshape(28, 36, 4) for each in cells))) as link:
        run.holders("land")
        _, place = start_guest(run, "--method", "nearest", *every)
        put_land(link)
        for name, steps in ("fast", 13), ("slow", 2):
            wait_until(lambda: len(json.load(ask(*place, f"times?input=land_{name}"))) == steps)  # noqa: B023
        entry = json.load(ask(*place, "catalogue"))["inputs"][0]
        lon, lat = np.array(entry["lon"]), np.array(entry["lat"])
        assert [*lon[[0, -1]] % 360, *lat[[0, -1]]] == pytest.approx([348, 6, 48, 62], abs=0.01)
        field = ask(*place, "field?input=land_fast&field=soil&level=0&time=0").read()
        assert set(np.frombuffer(field, "f8", (len(lon) - 1) * (len(lat) - 1))) == {1, 9, 17}


def test_a_guest_that_came_before_a_regional_model_zooms_in_on_it(start_run, page):
    run = start_run(CLASSES)
    visit(page, start_guest(run)[1])
    with run.join("land", grid=REGION) as link:
        put_land(link)
        expect(page.locator("#time")).to_have_text("day 0, 06:00")
        page.hover("#map")
        assert place_under_pointer(page) == pytest.approx((-3, 55), abs=1.5)


@pytest.mark.parametrize("first", [(), ("--grid", "360x180")])
def test_a_component_maps_the_region_but_keeps_the_grid_of_its_first_job(start_run, first):
    run = start_run(CLASSES + '[components.viewer]\nranks = 1\ninputs.land = "land.fast"')
    for step, options in enumerate([first, ()]):
        viewer, place = start_viewer(run.up(), *AS_COMPONENT, *options)
        with run.join("land", grid=REGION) as link:
            link.put("fast", step * 1800, {"soil": np.ones((28, 36))})
            wait_until(lambda: json.load(ask(*place, "times?input=land")))  # noqa: B023
            lon = json.load(ask(*place, "catalogue"))["inputs"][0]["lon"]
            assert (lon[0], lon[-1]) == ((0, 360) if first else (-12, 6))
        assert viewer.wait() == 0
        run.down()
