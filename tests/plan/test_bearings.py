"""A direction is blended as its unit vectors are, on every path and by every method."""

import numpy as np
import pytest

from gridlink.config.bearings import bearings
from gridlink.config.coupling import gets_of
from gridlink.config.runfile import parse
from gridlink.config.spec import FieldSpec, ReadField
from gridlink.plan.pieces import fold
from gridlink.regrid import blocks
from tests.support.meanings import band, run_file
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe

WIND = {"units": "degree", "standard_name": "wind_from_direction"}
SOURCE, TARGET = globe(24, 12), globe(7, 5)


def apart(one, other):
    return abs((one - other + 180) % 360 - 180)


def blended(*puts, target=(0, 2), keys=WIND, **settings):
    coupling = couple({"d": FieldSpec(**keys)}, steps=len(puts), **settings)
    exchange = Exchange(coupling, band(0, 1, 2), band(*target))
    return exchange.read(*({"d": np.ma.array(put, float)} for put in puts))["d"][0]


@pytest.mark.parametrize("method", ["conservative", "conservative2", "bilinear", "patch"])
@pytest.mark.parametrize("dtype", ["float64", "float32"])
@pytest.mark.parametrize(("steps", "reduce"), [(1, "instant"), (3, "mean")])
@pytest.mark.parametrize("weight_by", ["", "cover"])
def test_it_is_the_angle_of_its_blended_cosine_and_sine(method, dtype, steps, reduce, weight_by):
    fields = {"d": FieldSpec(**WIND, dtype=dtype, levels=2), "cover": FieldSpec(units="%")}
    fields |= dict.fromkeys(("cos", "sin"), FieldSpec(levels=2))
    reads = {
        n: ReadField(source=n, method=method, weight_by=weight_by) for n in ("d", "cos", "sin")
    }
    coupling, random, puts = (
        couple(fields, reads, steps, reduce=reduce),
        np.random.default_rng(1),
        [],
    )
    for _ in range(steps):
        d = (random.normal(0, 40, (2, SOURCE.size)) % 360).astype(dtype)
        d = np.ma.array(d, mask=random.random(d.shape) < 0.2)
        angle, cover = np.radians(d.astype(float)), random.uniform(1, 100, SOURCE.size)
        puts.append({"d": d, "cos": np.cos(angle), "sin": np.sin(angle), "cover": cover})
    whole = Exchange(coupling, SOURCE, TARGET).read(*puts)
    (d, share), (cos, theirs), (sin, _) = whole["d"], whole["cos"], whole["sin"]
    assert apart(d, np.degrees(np.arctan2(sin, cos))).max() < (1e-4 if dtype == "float32" else 1e-8)
    assert d.min() >= 0 and d.max() <= 360
    assert (d.mask == cos.mask).all() and (share == theirs).all()
    split = Exchange(coupling, SOURCE, TARGET, dealt(SOURCE, 5), dealt(TARGET, 4, seed=1))
    for path in "best", "bundled", "alone":
        assert bits(split.read(*puts, path=path)) == bits(whole)


@pytest.mark.parametrize(
    ("pair", "mean"),
    [
        ((350, 10), 0),
        ((340, 10), 355),
        ((170, 200), 185),
        ((-20, 10), -5),
        ((170, -160), -175),
        ((0, 360), 0),
        ((90, 270), 180),
        ((np.inf, 10), np.inf),
        ((np.nan, 10), np.nan),
    ],
)
def test_the_mean_keeps_to_its_sources_range_and_lies_between_opposite_ones(pair, mean):
    np.testing.assert_allclose(blended(pair), [mean], atol=1e-9)
    in_time = blended(pair, pair[::-1], target=(0, 1, 2), reduce="mean")
    np.testing.assert_allclose(in_time, [mean] * 2, atol=1e-9)


@pytest.mark.parametrize("dtype", ["float64", "float32"])
@pytest.mark.parametrize("settings", [{}, {"normalize": "cell"}, {"reduce": "mean"}])
def test_equal_grids_copy_every_bit(dtype, settings):
    d = np.random.default_rng(0).uniform(-720, 720, SOURCE.size).astype(dtype)
    d[:8] = 360, -0.0, 180, -180, np.inf, 1e30, 1e-30, 359.99999
    exchange = Exchange(couple({"d": FieldSpec(**WIND, dtype=dtype)}, **settings), SOURCE, SOURCE)
    assert exchange.read({"d": d})["d"][0].tobytes() == d.tobytes()


def test_radians_turn_too():
    got = blended((6, 0.1), keys=WIND | {"units": "rad"})
    np.testing.assert_allclose(got, (6.1 + 2 * np.pi) / 2)


def test_it_is_not_scaled_by_its_cells_cover():
    np.testing.assert_allclose(blended((340, 10), target=(0, 4), normalize="cell"), 355)


@pytest.mark.parametrize(
    ("expr", "turn"),
    [
        ("x + 180", 360),
        ("270 - x + z", 360),
        ("x - y", 360),
        ("x * 3.14 / 180", 6.28),
        ("-x * (3.14 / 180)", 6.28),
        ("(x + y) / 2", None),
        ("abs(x - y)", None),
        ("x * z", None),
        ("x * y", None),
        ("x * 0", None),
        ("z + 180", None),
    ],
)
def test_an_expression_is_a_direction_if_a_full_turn_stays_one(expr, turn):
    wind = '{ units = "degree", standard_name = "wind_from_direction" }'
    output = f'fields = {{ x = {wind}, y = {wind}, z = "degree" }}'
    run = parse(run_file(output, one=f'fields.e.expr = "{expr}"'))
    assert bearings(gets_of(run.components, "b")["one"]).get("e") == pytest.approx(turn)


def test_a_total_that_was_begun_without_components_ends_as_a_plain_one():
    keys = {"steps": 2, "reduce": "mean"}
    old, new = (couple({"d": FieldSpec(**each)}, **keys) for each in ({}, WIND))
    exchange = Exchange(new, band(0, 1, 2), band(0, 1, 2))
    first, last = (exchange.piece(0, {"d": np.array(each)}) for each in ([350.0, 20], [10.0, 50]))
    begun, whole = fold(old, None, [first]), fold(old, None, [first, last])
    assert len(blocks.columns(begun)) == 1
    for total in fold(new, begun, [last]), whole:
        exchange.pieces = lambda _, total=total: {0: total}
        assert exchange.read({})["d"][0].tolist() == [180, 35]
