"""After any map, `conserve` gives the consumer the integral that the conservative map would."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid, OutOfRange
from gridlink.config.spec import FieldSpec
from tests.support.plan.conserve import RANDOM, SOURCE, TARGET, coupling, integral
from tests.support.plan.exchange import Exchange, bits, dealt, globe
from tests.support.values.negative_weights import make_map

PUTS = [
    {
        "f": np.ma.array(1 + RANDOM.random((2, 288)), mask=RANDOM.random((2, 288)) < [[0], [0.2]]),
        "cover": 100 * RANDOM.random(288),
    }
    for _ in range(3)
]
SETTINGS = {
    "plain": {},
    "mean": {"steps": 3, "reduce": "mean"},
    "sum": {"steps": 3, "reduce": "sum"},
    "filled": {"fill": "nearest"},
    "strays": {"strays": "nearest"},
    "budget": {"budget": True},
}


@pytest.mark.parametrize("rule", ["scale", "add"])
@pytest.mark.parametrize("normalize", ["covered", "cell"])
@pytest.mark.parametrize("by", ["", "cover"])
@pytest.mark.parametrize("settings", SETTINGS.values(), ids=SETTINGS)
def test_the_integral_is_kept_with_the_same_bits_on_any_split(rule, normalize, by, settings):
    made = coupling(rule, by=by, normalize=normalize, **settings)
    read = Exchange(made, SOURCE, TARGET).read(*PUTS)
    fixed, loose, true = (integral(*read[name], normalize) for name in read)
    np.testing.assert_allclose(fixed, true, 1e-13)
    assert (abs(loose / true - 1) > 1e-5).all()
    (values, share), plain = read["fixed"], read["loose"][0]
    np.testing.assert_array_equal(values[share == 0].filled(-1), plain[share == 0].filled(-1))
    change = values / plain if rule == "scale" else values - plain
    change /= share if (rule, normalize) == ("add", "cell") else 1
    assert np.ma.masked_where(share == 0, change).ptp(axis=1).max() < 1e-10
    for seed, path in enumerate(("best", "alone")):
        split = Exchange(
            made, SOURCE, TARGET, dealt(SOURCE, 7, seed), dealt(TARGET, 5, seed or None)
        )
        assert bits(split.read(*PUTS, path=path)) == bits(read)


@pytest.mark.parametrize("method", ["bilinear", "nearest", "distance(4)"])
def test_a_constant_stays_one_at_a_coast(method):
    made = coupling("scale", method, fields={"f": FieldSpec(dtype="float32")})
    exchange = Exchange(made, SOURCE, TARGET, dealt(SOURCE, 12), dealt(TARGET, 9), shards=(1, 1))
    read = exchange.read({"f": np.full(288, 3, np.float32)})
    assert set(read["fixed"][0].compressed()) == {3}
    np.testing.assert_array_equal(read["fixed"][1], read["true"][1])


def test_the_models_own_areas_count():
    area = TARGET.area * np.random.default_rng(1).uniform(0.9, 1.1, TARGET.shape)
    read = Exchange(coupling("add", areas="model"), SOURCE, globe(31, 17, model_area=area))
    sent = PUTS[0]["f"].filled(0) @ (SOURCE.area * SOURCE.mask).ravel()
    np.testing.assert_allclose(integral(*read.read(PUTS[0])["fixed"], area=area), sent, 1e-12)


def test_a_cell_counts_once_however_many_ranks_or_columns_have_it():
    made, lat = coupling("scale"), np.linspace(-90, 90, 8)
    once = Exchange(made, SOURCE, globe(12, 7)).read(PUTS[0])["fixed"][0].reshape(2, 7, 12)
    wider = Grid.rectilinear(np.arange(0, 421, 30), lat)
    cells = [np.arange(60), np.arange(40, 98), np.array([5, 5, 97]), np.arange(30)]
    found = Exchange(made, SOURCE, wider, None, cells, shards=(1, 1)).read(PUTS[0])["fixed"][0]
    assert found.reshape(2, 7, 14)[..., :12].tolist() == once.tolist()


def scaled(values, dtype="float64"):
    made = coupling("scale", fields={"f": FieldSpec(dtype=dtype)})
    exchange = Exchange(made, globe(24, 12), Grid.rectilinear(range(0, 361, 9), range(0, 91, 9)))
    return exchange.read({"f": np.resize(values, 288).astype(dtype)})["fixed"][0]


@pytest.mark.parametrize("dtype", ["float64", "float32"])
def test_a_field_that_cancels_cannot_be_scaled(dtype):
    with pytest.raises(OutOfRange, match=r'b\.in, t=0, "fixed": .* too near 0'):
        scaled(np.sin(np.arange(24) * np.pi / 12 + 1), dtype)


@pytest.mark.parametrize("rule", ["scale", "add"])
def test_an_integral_that_no_cell_can_take_is_not_dropped(rule):
    made = coupling(rule, "nearest", fields={"f": FieldSpec()})
    exchange, ones = Exchange(made, globe(24, 12), globe(3, 3)), np.ones(288)
    assert exchange.read({"f": np.ma.array(ones, mask=True)})["fixed"][0].mask.all()
    with pytest.raises(OutOfRange, match="nothing can take its integral"):
        exchange.read({"f": np.ma.array(ones, mask=np.arange(288) > 0)})


def test_a_field_of_zeros_needs_no_scaling():
    assert not scaled(0).any()


def test_only_a_source_that_is_used_must_be_finite():
    assert np.allclose(scaled([np.nan] + [2] * 287), 2)
    with pytest.raises(OutOfRange, match="not a finite number"):
        scaled([2] * 287 + [np.inf])


def test_a_map_with_negative_weights_conserves_or_is_refused(tmp_path):
    noise, path = np.random.default_rng(2).uniform, tmp_path / "map.nc"
    make_map(path, SOURCE, TARGET, lambda s: s * noise(np.where(s < 0.1, -0.1, 1), 2))
    made, whole = coupling("scale", weights=str(path)), PUTS[0] | {"f": PUTS[0]["f"].data}
    exchange = Exchange(made, SOURCE, TARGET, dealt(SOURCE, 4), dealt(TARGET, 3))
    true = integral(*Exchange(coupling("scale"), SOURCE, TARGET).read(whole)["true"])
    np.testing.assert_allclose(integral(*exchange.read(whole)["fixed"]), true, 1e-13)
    with pytest.raises(ConfigError, match="at level 1: some of its sources are invalid"):
        exchange.read(PUTS[0])
