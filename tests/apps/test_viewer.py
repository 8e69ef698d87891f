import json
import re
import shutil
import signal
import socket
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

import numpy as np
import pytest

from gridlink.apps.viewer.album import MISSING, Album
from tests.apps import ocean
from tests.apps.ocean import DAY, OCEAN, PERIOD
from tests.harness import PATIENCE, gridlink_command, wait_until

UNITS = '<img src=x onerror=alert(1)>"K"/..'
WITH_VIEWER = f"""{OCEAN.replace('"K"', json.dumps(UNITS))}
[components.viewer]
ranks = 1
inputs.sea = "ocean.surface"
"""


def start_viewer(run, *options):
    viewer = run.start(gridlink_command("view", *options))
    return viewer, wait_until(lambda: re.search(r"(http\S+)/#key=(\w+)", viewer.output)).groups()


def ask(address, key, path):
    return urlopen(Request(f"{address}/api/{path}", headers={"Authorization": f"Bearer {key}"}))


@pytest.fixture
def page():
    playwright = pytest.importorskip("playwright.sync_api")
    if not (chromium := shutil.which("chromium")):
        pytest.skip("chromium is not installed")
    playwright.expect.set_options(timeout=PATIENCE * 1000)
    with playwright.sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=chromium, timeout=PATIENCE * 1000)
        page = browser.new_page(viewport={"width": 1400, "height": 900})
        page.set_default_timeout(PATIENCE * 1000)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        browser.close()
    assert not errors


def point_at(page, lon, lat):
    """Move the pointer there, judging by the map's painted pixels. Gives the colour under it."""
    x, y, colour = page.evaluate(
        """([lon, lat]) => {
            const map = document.getElementById("map"), { width, height } = map;
            const { data } = map.getContext("2d").getImageData(0, 0, width, height);
            const opaque = (x, y) => data[4 * (y * width + x) + 3] == 255;
            const solid = (x, y) => [0, 1, 2, 3].every((n) => opaque(x + n, y + n));
            const xs = [...Array(width).keys()].filter((x) => solid(x, (height >> 1) - 30));
            const ys = [...Array(height).keys()].filter((y) => solid(xs[20], y));
            const x = Math.round(xs[0] + ((xs.at(-1) - xs[0]) * lon) / 360);
            const y = Math.round(ys[0] + ((ys.at(-1) - ys[0]) * (90 - lat)) / 180);
            const box = map.getBoundingClientRect(), at = 4 * (y * width + x);
            return [box.x + x, box.y + y, [...data.slice(at, at + 3)]];
        }""",
        [lon, lat],
    )
    page.mouse.move(x, y)
    return colour


def test_a_person_opens_the_page_and_reads_the_models_values_off_the_map(start_run, page):
    from playwright.sync_api import expect

    run = start_run(WITH_VIEWER)
    viewer, (address, _) = start_viewer(run, "--component", "viewer", "--grid", "12x6")
    requests = []
    page.on("request", lambda request: requests.append(request.url))
    page.goto(address)
    page.fill("#token", "a guess")
    page.press("#token", "Enter")
    expect(page.locator("#refusal")).to_contain_text("not this run's token")
    page.fill("#token", run.folder.token())
    page.press("#token", "Enter")
    expect(page.locator("#notice")).to_contain_text("Waiting for the first snapshot")
    expect(page.locator("#headline")).to_contain_text("ocean")

    with run.join("ocean", grid=ocean.grid()) as link:
        ocean.put_days(link, 0, 1)
        expect(page.locator("#time")).to_have_text("2030-01-31 00:00")
        expect(page.locator("#units")).to_have_text(UNITS)
        sst = ocean.fields(DAY)["sst"]
        colours = []
        for cell in (sst.argmin(), sst.argmax()):
            row, column = divmod(int(cell), 12)
            colours.append(point_at(page, 30 * column + 10, 30 * row - 80))
            expect(page.locator("#pointer b")).to_have_text(f"{sst[row, column]:.6g} {UNITS}")
        assert sum(colours[0]) + 200 < sum(colours[1])
        assert point_at(page, 70, 10) == [0x39, 0x42, 0x4E]
        expect(page.locator("#pointer b")).to_have_text("missing")

        page.get_by_role("button", name="salt").click()
        page.fill("#level", "1")
        page.locator("#slider").fill("1")
        expect(page.locator("#time")).to_have_text("2030-01-30 06:00")
        point_at(page, 190, 40)
        page.mouse.down()
        page.mouse.up()
        salt = ocean.fields(PERIOD)["salt"][1, 4, 6]
        expect(page.locator("#place")).to_have_text(f"salt at 45°N 165°W: {salt:.6g} 1e-3")
        expect(page.locator("#components")).to_contain_text("2030-01-31 00:00")
        expect(page.locator("#lags")).to_contain_text("viewer0 of 4")
        expect(page.locator("#brokers")).to_contain_text("3 up · two copies for 2 of 2 ranks")
        assert page.locator("img").count() == 0
    assert viewer.wait() == 0
    expect(page.locator("#headline")).to_contain_text("does not answer")
    assert all(url.startswith(address) for url in requests)


def test_stuck_browsers_do_not_hold_the_run_and_data_needs_the_key(start_run):
    run = start_run(WITH_VIEWER)
    _, (address, key) = start_viewer(run, "--component", "viewer", "--stay")
    with run.join("ocean", grid=ocean.grid()) as link, socket.socket() as deaf:
        ocean.put_days(link, 0, 1)
        wait_until(lambda: json.load(ask(address, key, "times?input=sea")))
        deaf.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        deaf.connect((urlsplit(address).hostname, urlsplit(address).port))
        path = "/api/field?input=sea&field=sst&level=0&time=0"
        deaf.sendall(f"GET {path} HTTP/1.0\r\nAuthorization: Bearer {key}\r\n\r\n".encode())
        ocean.put_days(link, 1, 5)

        def times():
            return [each["time"] for each in json.load(ask(address, key, "times?input=sea"))]

        wait_until(lambda: times()[-1] == 5 * DAY)
        assert times() == list(range(0, 5 * DAY + 1, PERIOD))
    for shown, path, code in [
        ("", "catalogue", 401),
        (key[:-1], "status", 401),
        (key, "field?input=sea&field=sst&level=9&time=0", 404),
        (key, "point?input=sea&field=sst&level=0&cell=x", 404),
    ]:
        with pytest.raises(HTTPError) as refusal:
            ask(address, shown, path)
        assert refusal.value.code == code


def test_a_guest_that_is_ended_stops_holding_the_run(start_run):
    run = start_run(OCEAN)
    with run.join("ocean", grid=ocean.grid()) as link:
        ocean.put_days(link, 0, 1)
        viewer, (address, key) = start_viewer(run, "--fields", "sst", "--grid", "12x6")
        wait_until(lambda: any(c.guest and c.joined for c in run.status().components))
        ocean.put_days(link, 1, 3)
        path = f"field?input=ocean_surface&field=sst&level=0&time={3 * DAY}"
        wait_until(lambda: b"02-02 00:00" in ask(address, key, "times?input=ocean_surface").read())
        sst = np.frombuffer(ask(address, key, path).read(), "<f4")
        expected = ocean.fields(3 * DAY)["sst"].filled(np.nan).astype("f4")
        np.testing.assert_array_equal(sst, expected.ravel())
        viewer.signal(signal.SIGTERM)
        viewer.wait()
        ocean.put_days(link, 3, 8)


def test_the_album_keeps_the_latest_within_its_budget_and_tells_nan_from_missing():
    album = Album(budget=5 * 12)
    field = np.ma.masked_array([1.5, np.nan, 7.0], [False, False, True])
    album.add("daily", 0, "", {"x": field})
    for t in range(10):
        album.add("hourly", t, "", {"x": field})
    assert [each.time for each in album.snapshots("hourly")] == [6, 7, 8, 9]
    bits = album.snapshots("daily")[0].fields["x"][0]
    assert (bits == MISSING).tolist() == [False, False, True]
    np.testing.assert_array_equal(bits.view("<f4"), [1.5, np.nan, np.nan])
