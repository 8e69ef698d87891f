import json
import signal
import socket
from urllib.error import HTTPError
from urllib.parse import urlsplit

import numpy as np
import pytest

from gridlink import Frame
from gridlink.apps.viewer.history import SnapshotHistory
from gridlink.apps.viewer.snapshot import snapshot_of
from gridlink.config.coupling import couplings
from gridlink.config.runfile import parse
from tests.harness import wait_until
from tests.support.archive import ocean
from tests.support.archive.ocean import DAY, OCEAN, PERIOD
from tests.support.browser import ask, expect, point_at, start_viewer

UNITS = '<img src=x onerror=alert(1)>"K"/..'
WITH_VIEWER = f"""{OCEAN.replace('"K"', json.dumps(UNITS))}
[components.viewer]
ranks = 1
inputs.sea = "ocean.surface"
"""


def test_a_person_opens_the_page_and_reads_the_models_values_off_the_map(start_run, page):
    run = start_run(WITH_VIEWER)
    viewer, (address, key) = start_viewer(run, "--component", "viewer", "--grid", "12x6")
    requests = []
    page.on("request", lambda request: requests.append(request.url))
    page.goto(address)
    page.fill("#token", "a guess")
    page.press("#token", "Enter")
    expect(page.locator("#refusal")).to_contain_text("not this viewer's address")
    page.fill("#token", f"{address}/#key={key}")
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
        expect(page.locator("#place")).to_have_text(f"salt at 45°N 165°W: {salt:.6g} (1e-3)")
        expect(page.locator("#components")).to_contain_text("2030-01-31 00:00")
        expect(page.locator("#lags")).to_contain_text("viewer0 of 4")
        expect(page.locator("#brokers")).to_contain_text("3 up · two copies for 2 of 2 ranks")
        assert page.locator("img").count() == 0
    assert viewer.wait() == 0
    expect(page.locator("#headline")).to_contain_text("closed their links. The viewer has exited")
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
        sst = np.frombuffer(ask(address, key, path).read(), "<f8", 72)
        expected = ocean.fields(3 * DAY)["sst"].filled(np.nan)
        np.testing.assert_array_equal(sst, expected.ravel())
        viewer.signal(signal.SIGTERM)
        viewer.wait()
        ocean.put_days(link, 3, 8)


def test_the_kept_keeps_the_latest_within_its_budget_and_forgets_what_the_run_took_back():
    run = parse(WITH_VIEWER)
    field = np.ma.masked_array([1.5, np.nan, np.nan], [False, False, True])

    def snapshot(t):
        frame = Frame(t, (t, t), {"sst": field}, lambda _: np.array([1.0, 1, 0]))
        return snapshot_of(run, couplings(run.components)["viewer.sea"], frame, np.ones(3))

    kept = SnapshotHistory(budget=5 * snapshot(0).nbytes)
    kept.add("daily", snapshot(0))
    for t in range(10):
        kept.add("hourly", snapshot(t))
    assert [each.time for each in kept.snapshots("hourly")] == [6, 7, 8, 9]
    kept.add("hourly", snapshot(8))
    assert [each.time for each in kept.snapshots("hourly")] == [6, 7, 8]
    (figures,) = kept.snapshots("daily")[0].fields["sst"].figures
    assert (figures.low, figures.mean, figures.high, figures.broken) == (1.5, 1.5, 1.5, 1)
