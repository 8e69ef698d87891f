"""The viewer as a process, and its page in Chromium."""

import re
import shutil
from pathlib import Path
from urllib.request import Request, urlopen

import pytest

from tests.harness import PATIENCE, gridlink_command, wait_until


def start_viewer(run, *options):
    viewer = run.start(gridlink_command("view", *options))

    def printed():
        alive, found = viewer.alive, re.search(r"with the key is in (.+\.url)\n", viewer.output)
        assert alive or found, viewer.output
        return found

    address = Path(wait_until(printed)[1]).read_text()
    return viewer, re.search(r"(http\S+)/#key=(\w+)", address).groups()


def start_guest(run, *options):
    """Returns once the guest has joined, and so will get the next put."""
    viewer, place = start_viewer(run, *options)
    await_guest(run, viewer)
    return viewer, place


def await_guest(run, viewer):
    def joined():
        assert viewer.alive, viewer.output
        return any(r.pid == viewer.pid and r.state == "waiting" for r in run.status().ranks)

    wait_until(joined)


def ask(address, key, path):
    return urlopen(Request(f"{address}/api/{path}", headers={"Authorization": f"Bearer {key}"}))


def expect(locator):
    from playwright import sync_api

    return sync_api.expect(locator)


def visit(page, place):
    page.goto("{}/#key={}".format(*place))


def figures(page):
    return page.locator("#statistics dd")


_NOTE_TEXTS = """
const { fillText } = CanvasRenderingContext2D.prototype;
CanvasRenderingContext2D.prototype.fillText = function (text, x, y, most = Infinity) {
    const { width } = this.measureText(text);
    const left = x - width * { start: 0, left: 0, center: 0.5, right: 1 }[this.textAlign];
    const whole = left >= 0 && left + width <= this.canvas.clientWidth && width <= most;
    this.canvas.texts.push(whole ? text : `CUT OFF: ${text}`);
    fillText.call(this, ...arguments);
};
const { scale } = CanvasRenderingContext2D.prototype;
CanvasRenderingContext2D.prototype.scale = function () {
    this.canvas.texts = [];
    scale.call(this, ...arguments);
};
"""


def texts_on(page, canvas):
    """What is written on a canvas just now, all of which must be in sight."""
    texts = page.evaluate(f"document.getElementById('{canvas}').texts")
    assert not [text for text in texts if text.startswith("CUT OFF")]
    return texts


@pytest.fixture(scope="module")
def browser():
    playwright = pytest.importorskip("playwright.sync_api")
    if not (chromium := shutil.which("chromium")):
        pytest.skip("chromium is not installed")
    playwright.expect.set_options(timeout=PATIENCE * 1000)
    with playwright.sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=chromium, timeout=PATIENCE * 1000)
        yield browser
        browser.close()


@pytest.fixture
def page(browser):
    page = browser.new_page(viewport={"width": 1400, "height": 900}, has_touch=True)
    page.set_default_timeout(PATIENCE * 1000)
    page.add_init_script(_NOTE_TEXTS)
    errors = []
    page.on("pageerror", lambda error: errors.append(error))
    yield page
    page.close()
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
