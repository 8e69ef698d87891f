"""Conversions, expressions and fills, which the run file does in place of the models."""

import numpy as np
import pytest

import gridlink
from tests.support.meanings import band, first_frames, holds, reduced, row, run_file
from tests.support.stories import globe

WIND = 'fields = { u = "m s-1", v = "m s-1" }\nvectors = [["u", "v"]]'


def test_units_are_converted_after_regridding(story):
    output = 'fields = { t = "K", p = { units = "Pa", dtype = "float32" }, r = "mm/day" }'
    puts = [{"t": row(270, 280, None), "p": row(9e4, 1e5, 1e5), "r": row(8.64, 0, 0)}] * 2
    keys = 'fields = { t = { units = "degC" }, p = { units = "hPa" }, k = "t" }\n'
    frames = first_frames(
        story,
        output,
        band(0, 1, 2, 3),
        puts,
        one=(band(0, 2, 3), keys),
        most=(band(0, 2, 3), keys + reduced("max", 2)),
        rain=(band(0, 3), 'fields.r = { units = "m s-1" }\nbudget = true'),
    )
    for frame in (frames["one"], frames["most"]):
        holds(frame, "t", [1.85, np.nan], [1, 0])
        holds(frame, "k", [275, np.nan])
        holds(frame, "p", [950, 1000])
        assert frame["p"].dtype == np.float32
        assert frame.to_xarray()["t"].attrs["units"] == "degC"
    fallen = 1e-7 * band(0, 1).area.sum()
    assert frames["rain"].budget("r") == pytest.approx((fallen, fallen), rel=1e-12, abs=0)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_every_read_is_converted_and_filled_once(story, delivery):
    keys = f'delivery = "{delivery}"\nfields.t = {{ units = "degC", fill = -1.8 }}'
    run = story(run_file('fields.t = "K"', one=keys))
    a, b = run.link("a", grid=band(0, 1, 2)), run.link("b", grid=band(0, 1, 2, 3))
    own = np.ma.zeros((1, 3))
    for t in range(8):
        a.put("out", t, {"t": row(273.15 + t, None if t % 2 else 273.15)})
        frame = b.get("one", t, out={"t": own} if t % 3 == 2 else None)
        holds(frame, "t", expected := [t, np.nan if t % 2 else 0, -1.8], [1, 1 - t % 2, 0])
        if t % 3 == 2:
            holds({"t": own}, "t", expected)


def test_each_field_has_its_own_fill(story):
    keys = 'fill = 7\nfields = { a = "x", b = { from = "x", fill = "nearest" }, '
    keys += 'c = { from = "x", fill = "none" } }\n'
    target = band(0, 1, 2, 3, 4, mask=[1, 1, 1, 0])
    puts, inputs = [{"x": row(None, 5)}] * 2, {"one": keys, "mean": keys + reduced("mean", 2)}
    inputs = {name: (target, text) for name, text in inputs.items()}
    for frame in first_frames(story, 'fields = ["x"]', band(0, 1, 2), puts, **inputs).values():
        holds(frame, "a", [np.nan, 5, 7, np.nan], [0, 1, 0, 0])
        holds(frame, "b", [np.nan, 5, 5, np.nan], [0, 1, 0, 0])
        holds(frame, "c", [np.nan, 5, np.nan, np.nan])


def test_an_expression_comes_before_reducing_and_regridding(story):
    output = 'fields = { u = { dtype = "float32" }, v = {}, c = "%", z = { levels = 2 } }'
    z = np.ma.stack([row(1, 2), row(3, None)])
    puts = [
        {"u": row(3, -3), "v": row(4, -4), "c": row(50, 0), "z": z},
        {"u": row(-6, 1), "v": row(-8, None), "c": row(25, 100), "z": z},
    ]
    keys = 'fields.speed = { expr = "sqrt(u**2 + v**2)", units = "m s-1" }\nfields.u = {}\n'
    keys += 'fields.deep = { expr = "max(z * u, 0)" }\n'
    weighted = 'fields.w = { expr = "abs(u) / 2", weight_by = "c" }\nnormalize = "cell"\n'
    one = band(0, 2)
    frames = first_frames(
        story,
        output,
        band(0, 1, 2),
        puts,
        now=(one, keys),
        direct=(one, keys + 'delivery = "direct"'),
        mean=(one, keys + reduced("mean", 2)),
        weighted=(one, weighted + "budget = true"),
        weighted_mean=(one, weighted + reduced("mean", 2)),
    )
    for frame in (frames["now"], frames["direct"]):
        holds(frame, "speed", 5, 1)
        holds(frame, "u", 0)
        holds(frame, "deep", [1.5, 9], [1, 0.5])
        assert (frame["speed"].dtype, frame["u"].dtype) == (np.float64, np.float32)
    holds(frames["mean"], "speed", 20 / 3, 0.75)
    holds(frames["weighted"], "w", 0.375, 0.25)
    assert frames["weighted"].budget("w") == pytest.approx([0.375 * one.area.sum()] * 2)
    holds(frames["weighted_mean"], "w", (0.75 + 0.75 + 0.5) / 4)


def test_an_expression_has_the_same_bits_on_any_split_and_through_a_lost_broker(story):
    source, target, random = globe(24, 12), globe(7, 5, west=3), np.random.default_rng(1)
    puts = [
        {name: np.ma.masked_less(random.normal(size=(12, 24)), -1.5) for name in "uv"}
        for _ in range(4)
    ]
    keys = 'fields.x = { expr = "min(u, v)**3 / sqrt(1 + v*v) - 0.1*u" }\n'
    inputs = {"now": keys, "mean": keys + reduced("mean", 4)}
    found = []
    for ranks in (1, 3):
        text = run_file('fields = ["u", "v"]', **inputs).replace("ranks = 1", f"ranks = {ranks}", 1)
        run = story(text)
        shares = [np.asarray(source.index)[rank::ranks] for rank in range(ranks)]
        links = [run.link("a", r, grid=source, cells=cells) for r, cells in enumerate(shares)]
        b = run.link("b", grid=dict.fromkeys(inputs, target))
        for t, fields in enumerate(puts):
            if (ranks, t) == (3, 2):
                run.kill_broker(run.holders("a", 1)[0])
            for rank, link in enumerate(links):
                link.put("out", t, {name: values[rank::ranks] for name, values in fields.items()})
        frames = [b.get("now", t) for t in range(4)] + [b.get("mean", 4)]
        found.append([frame["x"].data.tobytes() for frame in frames])
    assert found[0] == found[1] and len(set(found[0])) == 5


def test_an_expression_of_a_vector_is_a_magnitude_or_a_vector(story):
    stress = (
        'fields.x = { expr = "u * sqrt(u*u + v*v)" }\nfields.y = { expr = "v * sqrt(u*u + v*v)" }'
    )
    inputs = {
        "speed": 'fields.x = { expr = "sqrt(1e-9 + v**2 + u**2)" }',
        "stress": stress + '\nvectors = ["x", "y"]',
        "unpaired": stress,
        "sum": 'fields.x = { expr = "u + v" }',
    }
    run = story(run_file(WIND, **inputs))
    a = run.link("a", grid=band(0, 1, angle=[[90]]))
    b = run.link("b", grid=dict.fromkeys(inputs, band(0, 1)))
    a.put("out", 0, {"u": row(2), "v": row(0)})
    assert b.get("speed", 0)["x"] == pytest.approx(2)
    frame = b.get("stress", 0)
    holds(frame, "x", 0)
    holds(frame, "y", 4)
    for name in ("unpaired", "sum"):
        with pytest.raises(gridlink.ConfigError, match="depends on the axes"):
            b.get(name, 0)


def test_an_expression_of_totals_keeps_its_sum_or_asks(story):
    output = 'fields = { q = { units = "m3 s-1", extensive = true }, r = "m3 s-1" }'
    inputs = {name: f'fields.x = {{ expr = "1000 * {name}" }}' for name in "qr"}
    run = story(run_file(output, **inputs))
    a, b = run.link("a", grid=band(0, 2)), run.link("b", grid=dict.fromkeys("qr", band(0, 1, 2)))
    a.put("out", 0, {"q": row(1), "r": row(1)})
    holds(b.get("q", 0), "x", [500, 500])
    with pytest.raises(gridlink.ConfigError, match='"r" is in m3 s-1'):
        b.get("r", 0)


def test_strays_go_only_so_far(story):
    keys = 'strays = "nearest"\nnormalize = "cell"\n'
    frames = first_frames(
        story,
        'fields = ["x"]',
        band(0, 1, 2, 3),
        [{"x": row(1, 10, 100)}],
        near=(band(0, 1), keys + 'strays_within = "150km"'),
        any=(band(0, 1), keys),
    )
    holds(frames["near"], "x", 11)
    holds(frames["any"], "x", 111)
