"""Methods, coasts, vectors, fraction fields, model areas, map files and budgets, through plans."""

import netCDF4
import numpy as np
import pytest

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from tests.support.plan.exchange import (
    Exchange,
    bits,
    couple,
    dealt,
    globe,
    tripolar,
    tripolar_corners,
)
from tests.support.plan.fields import continents, smooth

METHODS = ["conservative", "conservative2", "bilinear", "patch", "nearest"]


def split(coupling, source, target, seed=None):
    """On shards small enough that each sees only part of the other grid."""
    return Exchange(coupling, source, target, dealt(source, 9, seed), dealt(target, 8), (1, 1))


def by(method, **settings):
    return couple(reads={"f": ReadField(source="f", method=method)}, **settings)


def integral(values, *factors):
    return (np.ma.filled(values, 0) * np.prod([np.ravel(each) for each in factors], axis=0)).sum()


GRIDS = {
    "fine": globe(90, 46, continents(globe(90, 46))),
    "coarse": globe(26, 15, np.roll(continents(globe(26, 15)), 5)),
    "tripolar": tripolar(continents(tripolar())),
}
FIELDS = {
    "a": FieldSpec(levels=2),
    "u": FieldSpec(dtype="float32"),
    "v": FieldSpec(dtype="float32"),
    "ice": FieldSpec(),
}


@pytest.mark.parametrize(
    "settings",
    [
        {"delivery": "direct"},
        {"fill": "nearest", "normalize": "cell"},
        {"strays": "nearest", "reduce": "mean", "steps": 3},
    ],
    ids=["direct", "fill", "strays"],
)
@pytest.mark.parametrize("pair", ["fine coarse", "coarse fine", "tripolar fine", "coarse tripolar"])
def test_every_setting_gives_the_same_bits_under_any_decomposition(pair, settings):
    source, target = map(GRIDS.get, pair.split())
    reads, vectors = {}, []
    for method in METHODS:
        for weight in ("", "ice"):
            for name in "auv":
                reads[name + method + weight] = ReadField(
                    source=name, method=method, weight_by=weight
                )
            vectors.append((f"u{method}{weight}", f"v{method}{weight}"))
    coupling = couple(FIELDS, reads, vectors=tuple(vectors), **settings)
    random = np.random.default_rng(3)

    def noise(*levels):
        shape = (*levels, source.size)
        return np.ma.MaskedArray(
            smooth(source) + random.random(shape) / 9, random.random(shape) < 0.03
        )

    puts = [
        {"a": noise(2), "u": noise(), "v": noise(), "ice": np.ma.clip(noise() - 1.5, 0, 1)}
        for _ in range(coupling.input.every)
    ]
    serial = Exchange(coupling, source, target).read(*puts)
    assert all(np.isfinite(values.compressed()).all() for values, _ in serial.values())
    assert all(values.count() > target.size / 10 for values, _ in serial.values())
    assert bits(split(coupling, source, target).read(*puts)) == bits(serial)
    scattered = split(coupling, source, target, seed=4)
    assert bits(scattered.read(*puts, path="alone")) == bits(serial)


@pytest.mark.parametrize(("method", "order"), [*zip(METHODS, [1, 2, 2, 3.3, 1], strict=True)])
def test_the_error_falls_at_each_methods_order(method, order):
    target, errors = Grid.rectilinear(np.linspace(3, 83, 190), np.linspace(-40, 41, 170)), []
    for columns in (45, 90):
        source = globe(columns, columns // 2)
        values, _ = split(by(method), source, target).read({"f": smooth(source)})["f"]
        errors.append(np.abs(values - smooth(target)).mean())
    assert np.log2(errors[0] / errors[1]) == pytest.approx(order, abs=0.3)


@pytest.mark.parametrize("source", [GRIDS["coarse"], GRIDS["tripolar"]], ids=["coarse", "tripolar"])
def test_second_order_conserves_and_makes_no_new_extremes_even_with_invalid_cells(source):
    target, random = globe(100, 51), np.random.default_rng(5)
    step = np.ma.MaskedArray(
        np.clip(6 * smooth(source) - 12, 0, 1), random.random(source.size) < 0.05
    )
    values, fractions = split(by("conservative2"), source, target).read({"f": step})["f"]
    first, _ = split(by("conservative"), source, target).read({"f": step})["f"]
    assert np.abs(values - first).max() > 0.05
    assert values.min() > -1e-12 and values.max() < 1 + 1e-12
    sent = integral(step, source.area, source.mask)
    assert integral(values, fractions, target.area) == pytest.approx(sent, rel=1e-12)


def test_fill_gives_bare_cells_the_nearest_source_however_far_and_no_fraction():
    sea = np.zeros((18, 36), bool)
    sea[3, 4] = sea[14, 29] = sea[9, 11] = True
    source, target = globe(36, 18, sea), globe(50, 31)
    exchange = split(couple(fill="nearest"), source, target)
    values, fractions = exchange.read({"f": np.arange(source.size, dtype=float)})["f"]
    islands = source.cells().unmasked()
    nearest = islands.index[(target.cells().points() @ islands.points().T).argmax(axis=1)]
    assert values.tolist() == nearest.tolist()
    assert integral(fractions, target.area) == pytest.approx(
        integral(1, source.area, sea), rel=1e-13
    )
    assert not any(schedule.uncovered for schedule in exchange.schedules.values())


@pytest.mark.parametrize("method", METHODS[:2])
@pytest.mark.parametrize("target", [GRIDS["fine"], GRIDS["tripolar"]], ids=["fine", "tripolar"])
def test_strays_bring_all_that_falls_on_land_to_the_sea(target, method):
    source = globe(40, 21)
    put, sent = {"f": smooth(source)}, integral(smooth(source), source.area)
    dropped, _ = split(by(method, normalize="cell"), source, target).read(put)["f"]
    kept, _ = split(by(method, normalize="cell", strays="nearest"), source, target).read(put)["f"]
    assert integral(dropped, target.area) < 0.9 * sent
    assert integral(kept, target.area) == pytest.approx(sent, rel=1e-12)


def test_a_river_far_inland_reaches_the_nearest_sea_cell():
    sea = np.zeros((18, 36), bool)
    sea[2, 3] = sea[15, 20] = True
    source, target, runoff = globe(72, 36), globe(36, 18, sea), np.zeros((36, 72))
    runoff[22, 50] = 1
    exchange = split(couple(normalize="cell", strays="nearest"), source, target)
    values, _ = exchange.read({"f": runoff.ravel()})["f"]
    wanted = [0, source.area[22, 50] / target.area[15, 20]]
    assert values.compressed() == pytest.approx(wanted, rel=1e-14)


@pytest.mark.parametrize("method", METHODS)
def test_a_flow_across_the_pole_keeps_its_direction_on_turned_axes(method):
    def flow(grid):
        cells = grid.cells()
        return np.einsum("ick,ik->ci", cells.axes(), np.cross([0, 1, 0], cells.points()))

    source = globe(72, 36, angle=np.linspace(0, 700, 72 * 36))
    target = tripolar(angle=np.linspace(-90, 400, 24 * 12))
    fields = dict.fromkeys("uv", FieldSpec())
    reads = {name: ReadField(source=name, method=method) for name in fields}
    exchange = split(couple(fields, reads, vectors=(("u", "v"),)), source, target)
    found = exchange.read(dict(zip("uv", flow(source), strict=True)))
    assert np.abs(np.ma.stack([found["u"][0], found["v"][0]]) - flow(target)).max() < 0.06


def test_a_vector_is_copied_between_equal_grids_and_valid_only_as_a_whole():
    grid = globe(4, 2)
    coupling = couple(dict.fromkeys("uv", FieldSpec()), vectors=(("u", "v"),))
    u, v = np.random.default_rng(6).random((2, 8))
    found = Exchange(coupling, grid, grid).read(
        {"u": u, "v": np.ma.MaskedArray(v, np.arange(8) == 0)}
    )
    assert found["u"][0].tolist() == [None, *u[1:]] and found["v"][0].tolist() == [None, *v[1:]]


def test_weight_by_averages_over_the_ice_alone_in_space_and_time():
    fields = dict.fromkeys(["t", "ice"], FieldSpec())
    reads = {"t": ReadField(source="t", weight_by="ice"), "ice": ReadField(source="ice")}
    first = {"t": np.array([250, 260, np.nan, np.nan]), "ice": np.array([0.25, 0.75, 0, 0])}
    second = {"t": np.array([270, np.nan, 1, 1]), "ice": np.array([1.0, 0, 0, 0])}
    found = Exchange(couple(fields, reads), globe(4, 1), globe(2, 1)).read(first)
    assert found["t"][0].tolist() == [257.5, None]
    assert found["t"][1].tolist() == found["ice"][0].tolist() == [0.5, 0]
    mean = Exchange(couple(fields, reads, 2, reduce="mean"), globe(4, 1), globe(2, 1))
    assert mean.read(first, second)["t"][0].tolist() == [263.75, None]


@pytest.mark.parametrize("normalize", ["covered", "cell"])
def test_model_areas_conserve_in_the_models_own_terms(normalize):
    random = np.random.default_rng(7)
    own = [
        globe(*size).area * random.uniform(0.9, 1.1, size[::-1]) for size in ((30, 14), (17, 20))
    ]
    source, target = globe(30, 14, model_area=own[0]), globe(17, 20, model_area=own[1])
    exchange = split(couple(areas="model", normalize=normalize), source, target)
    values, fractions = exchange.read({"f": smooth(source)})["f"]
    received = integral(values * (fractions if normalize == "covered" else 1), own[1])
    assert received == pytest.approx(integral(smooth(source), own[0]), rel=1e-13)
    with pytest.raises(ConfigError, match=r"input b\.in: .* neither grid has areas"):
        Exchange(couple(areas="model"), globe(3, 2), globe(2, 2))


@pytest.mark.parametrize("settings", [{}, {"steps": 2, "reduce": "sum", "normalize": "cell"}])
def test_a_budget_shows_what_falls_on_land_and_closes_with_strays(settings):
    source, target = GRIDS["coarse"], GRIDS["fine"]
    fields = {"f": FieldSpec(), "deep": FieldSpec(dtype="float32", levels=2)}
    flux = np.ma.MaskedArray(smooth(source), np.arange(source.size) % 11 == 0)
    puts = [{"f": flux, "deep": np.ones((2, source.size)) * [[1], [2]]}] * settings.get("steps", 1)
    truly_sent = len(puts) * integral(flux, source.area, source.mask)

    def totals(name, **more):
        frames = split(couple(fields, budget=True, **settings, **more), source, target).frames(
            *puts
        )
        return np.sum([frame.budget(name) for frame in frames.values()], axis=0)

    sent, received = totals("f")
    assert sent == pytest.approx(truly_sent, rel=1e-13) and received < 0.9 * sent
    assert totals("f", strays="nearest") == pytest.approx([truly_sent] * 2, rel=1e-13)
    area = len(puts) * integral(1, source.area, source.mask)
    np.testing.assert_allclose(totals("deep", strays="nearest"), [[area, 2 * area]] * 2, rtol=1e-6)


def test_a_budget_counts_a_repeated_column_once_though_another_rank_has_the_first():
    ring = Grid.rectilinear(np.arange(0, 391, 30), [-90, 90])
    frames = split(couple(budget=True), ring, ring).frames({"f": np.ones(13)})
    totals = np.sum([frame.budget("f") for frame in frames.values()], axis=0)
    assert totals == pytest.approx([4 * np.pi] * 2, rel=1e-14)


def test_a_map_file_replaces_the_weights_even_across_the_globe(tmp_path):
    grid, path = globe(6, 4), tmp_path / "map.nc"
    with netCDF4.Dataset(path, "w") as file:
        for name, size in (("n_a", 24), ("n_b", 24), ("n_s", 48), ("rank", 2)):
            file.createDimension(name, size)
        for side in ("src", "dst"):
            file.createVariable(f"{side}_grid_dims", "i4", "rank")[:] = 6, 4
        file.createVariable("row", "i4", "n_s")[:] = np.tile(np.arange(24), 2) + 1
        file.createVariable("col", "i4", "n_s")[:] = np.append(np.arange(24)[::-1], [5] * 24) + 1
        file.createVariable("S", "f8", "n_s")[:] = np.repeat([0.75, 0.25], 24)
    values, _ = split(couple(weights=str(path)), grid, grid).read({"f": np.arange(24.0)})["f"]
    assert values.tolist() == (0.75 * np.arange(24)[::-1] + 1.25).tolist()
    with pytest.raises(ConfigError, match=r"map\.nc"):
        Exchange(couple(weights=str(path)), globe(5, 4), grid)


def test_ranks_that_know_only_their_own_corners_get_the_same_bits():
    whole, other = tripolar(), globe(20, 11)
    lon, lat = (corners.reshape(-1, 4) for corners in tripolar_corners())
    cells = dealt(whole, 5, seed=8)
    parts = [Grid.polygons(lon[own], lat[own], cells=own, shape=whole.shape) for own in cells]
    put = {"f": smooth(whole)}
    found = Exchange(couple(), parts, other, cells).read(put)
    assert bits(found) == bits(Exchange(couple(), whole, other).read(put))
    put = {"f": smooth(other)}
    found = Exchange(couple(), other, parts, None, cells).read(put)
    assert bits(found) == bits(Exchange(couple(), other, whole).read(put))


@pytest.mark.parametrize("dtype", ["float64", "float32"])
@pytest.mark.parametrize("normalize", ["covered", "cell"])
@pytest.mark.parametrize("reduce", ["instant", "mean", "max"])
def test_a_patch_has_the_same_bits_whether_or_not_another_field_is_invalid(
    dtype, normalize, reduce
):
    source, values = tripolar(continents(tripolar())), np.random.default_rng(0).random((3, 288))
    fields = dict.fromkeys("fg", FieldSpec(dtype=dtype))
    reads = {name: ReadField(source=name, method="patch") for name in fields}
    coupling = couple(fields, reads, steps=3, reduce=reduce, normalize=normalize)
    exchange = Exchange(coupling, source, globe(31, 17), dealt(source, 5, seed=0))
    whole, holed = (
        exchange.read(*({"f": f, "g": np.ma.masked_less(f, least)} for f in values.astype(dtype)))
        for least in (0, 0.2)
    )
    assert bits(whole)["f"] == bits(holed)["f"]
