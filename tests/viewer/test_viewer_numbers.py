"""Every number on the viewer's page is true to the digits that it shows."""

import re
from decimal import Decimal

import numpy as np
import pytest

from gridlink import Grid
from tests.support.browser import expect, figures, point_at, start_viewer, texts_on, visit

LON, LAT = np.linspace(0, 360, 49), np.linspace(-90, 90, 25)
WAVE = np.sin(np.radians(LON[:-1] + 3.75)) * np.ones((24, 1))
STEPS = {
    "constant": (101325, 101325),
    "millions": (1234567.4, 7654321.6),
    "large": (1.4058e10, 1.4061e10),
    "beyond_single": (1e39, 3e39),
    "below_single": (1e-60, 2e-60),
    "widest": (-1.5e308, 1.5e308),
    "close": (101325.0001, 101325.0004),
}


def run_file(fields, inputs='inputs.air = "air.state"'):
    return f"""
        run = {{ start = "2030-02-28", calendar = "noleap" }}
        components.air = {{ ranks = 1, outputs.state = {{ every = "6h", fields = {fields} }} }}
        components.viewer = {{ ranks = 1, {inputs} }}
    """


def is_true(text, value):
    shown = Decimal(text)
    return abs(shown - Decimal(value)) <= Decimal(10) ** shown.as_tuple().exponent / 2


def test_figures_readings_and_labels_are_true_and_in_sight(start_run, page):
    run = start_run(run_file([*STEPS, "wave"]))
    _, place = start_viewer(run, "--component", "viewer", "--grid", "12x6")
    visit(page, place)
    with run.join("air", grid=Grid.rectilinear(LON, LAT)) as link:
        for step in (0, 1):
            fields = {name: np.full(WAVE.shape, float(pair[step])) for name, pair in STEPS.items()}
            link.put("state", step * 21600, fields | {"wave": WAVE})
        expect(page.locator("#time")).to_have_text("2030-02-28 06:00")
        point_at(page, 100, 10)
        page.mouse.down()
        page.mouse.up()
        for name, (first, last) in STEPS.items():
            page.get_by_role("button", name=name, exact=True).click()
            expect(page.locator("#place")).to_contain_text(name)
            readings = [*figures(page).all_inner_texts(), page.inner_text("#place").split()[-1]]
            assert [text for text in readings if not is_true(text, last)] == []
            assert [float(text) for text in readings] == pytest.approx([last] * 4, 1e-5, 0)
            ticks = [float(text) for text in texts_on(page, "series") if ":" not in text]
            assert len(set(ticks)) == len(ticks) > 1
            reach = (last - first) / 5 or last / 50
            assert all(first - reach <= tick <= last + reach for tick in ticks)
            bar = page.locator("#ticks span").all_inner_texts()
            assert len(set(bar)) == len(bar) > 1
        page.get_by_role("button", name="wave").click()
        expect(figures(page).nth(1)).to_have_text("0")

        point_at(page, 3, 54.9)
        for _ in range(24):
            page.mouse.wheel(0, -100)
            page.evaluate("new Promise(requestAnimationFrame)")
            latitudes = [text for text in texts_on(page, "map") if text[-1] in "NS"]
        assert latitudes
        assert all(re.fullmatch(r"\d\d(\.\d+)?°N", text) for text in latitudes)


def test_the_mean_is_the_models_and_extremes_and_windows_are_called_what_they_are(start_run, page):
    inputs = """inputs = { \
        now = "air.state", \
        spread = { from = "air.state", normalize = "cell" }, \
        daily = { from = "air.state", every = "1d", lag = "6h", reduce = "mean" } }"""
    run = start_run(run_file(["sst"], inputs))
    _, place = start_viewer(run, "--component", "viewer", "--grid", "12x6")
    visit(page, place)
    random = np.random.default_rng(0)
    sst = 20 + 8 * WAVE
    sst[12, 12] = 60
    sea = (random.random(sst.shape) < 0.55 + 0.4 * WAVE) | (sst == 60)
    sst = np.ma.masked_array(sst, ~sea | (random.random(sst.shape) < 0.2) & (sst < 60))
    area = np.diff(np.sin(np.radians(LAT)))[:, None] * np.ones(48)
    with run.join("air", grid=Grid.rectilinear(LON, LAT, sea)) as link:
        for t in range(0, 86401, 21600):
            link.put("state", t, {"sst": sst})
        labels = ["2030-03-01 00:00"] * 2 + [
            "mean of the 4 puts from 2030-02-28 00:00 through 2030-02-28 18:00"
        ]
        for number, label in enumerate(labels):
            page.get_by_role("button", name="sst").nth(number).click()
            expect(page.locator("#subtitle")).to_contain_text(("now", "spread", "daily")[number])
            expect(page.locator("#time")).to_have_text(label)
            expect(figures(page).nth(1)).to_have_text(f"{np.ma.average(sst, weights=area):.6g}")
        expect(page.locator("#statistics dt")).to_have_text(
            ["map minimum", "area mean", "map maximum"]
        )
