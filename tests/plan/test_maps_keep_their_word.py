"""Through a map file, totals are kept or the map is refused, and no value depends on the ranks."""

from contextlib import nullcontext
from functools import partial

import netCDF4
import numpy as np
import pytest

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.plan import planner
from gridlink.regrid.export import write_map
from tests.support.grids.gridfiles import quads, write
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe
from tests.support.plan.maps import RIVERS, RUNOFF, dense, saved, second_order


@pytest.mark.parametrize("seed", [None, 1])
def test_a_cell_that_the_map_leaves_bare_takes_the_nearest_source_of_all(tmp_path, seed):
    lon, lat = np.meshgrid(np.arange(2, 360, 4), np.arange(-88, 90, 4))
    is_sea = (lat > -20) & ((lon < 100) | (lon > 200) | (lat > 60))
    source, target = (
        globe(90, 45, is_sea),
        Grid.rectilinear(np.arange(0.3, 361, 10), np.arange(-89, 90, 11)),
    )
    write_map(tmp_path / "map.nc", "conservative", source.cells(), target.cells(), 1)
    coupling = couple(weights=str(tmp_path / "map.nc"), fill="nearest")
    exchange = Exchange(coupling, source, target, dealt(source, 6), dealt(target, 8, seed), (1, 1))
    found, fraction = exchange.read({"f": np.arange(source.size, dtype=float)})["f"]
    closeness = np.where(is_sea.ravel(), target.cells().points() @ source.cells().points().T, -2)
    assert (bare := fraction == 0).sum() > 200
    assert found[bare].tolist() == closeness.argmax(axis=1)[bare].tolist()


@pytest.mark.parametrize("polygons", [False, True])
@pytest.mark.parametrize("fields", [None, RUNOFF])
def test_a_map_of_cdo_that_weighs_both_copies_of_a_halo_conserves(tmp_path, polygons, fields):
    edges = np.arange(-20, 381, 20.0), np.arange(-60, 61, 30.0)
    source = (
        Grid.polygons(*map(quads, np.meshgrid(*edges))) if polygons else Grid.rectilinear(*edges)
    )
    target = globe(7, 5)
    matrix = sum(dense("conservative", source.cells([n]), target) for n in range(source.size))
    matrix /= np.maximum(matrix.sum(axis=1, keepdims=True), 1e-300)
    said = {"map_method": "Conservative remapping", "normalization": "fracarea", "CDO": "2.1"}
    path = saved(tmp_path, matrix, source, target, **said)
    values = {"f": np.random.default_rng(0).random((4, 18))[:, np.arange(20) % 18].ravel()}
    found = Exchange(couple(fields, weights=path), source, target, targets=dealt(target, 5)).read(
        values
    )
    true = Exchange(couple(fields), source, target).read(values)
    np.testing.assert_allclose(found["f"][0].filled(0), true["f"][0].filled(0), 1e-12)
    np.testing.assert_allclose(found["f"][1], true["f"][1], 1e-12)


@pytest.mark.parametrize(
    "said", [{"method": "bilin"}, {"method": "intbilin"}, {}, {"areas": False}]
)
@pytest.mark.parametrize("method", ["bilinear", "nearest"])
def test_a_map_that_does_not_conserve_is_refused_for_a_total(tmp_path, method, said):
    source, target = globe(24, 12), globe(40, 18)
    path = saved(tmp_path, dense(method, source.cells(), target), source, target, **said)
    Exchange(couple(weights=path), source, target)
    with pytest.raises(ConfigError, match="would not keep the sum"):
        Exchange(couple(RUNOFF, weights=path), source, target, targets=dealt(target, 9, 1))


def test_a_map_that_conserves_need_not_say_so(tmp_path):
    source, target = globe(24, 12), Grid.rectilinear(np.arange(0, 379, 9), np.linspace(-90, 90, 8))
    path = saved(tmp_path, dense("conservative", source.cells(), target), source, target, method="")
    found = Exchange(couple(RUNOFF, weights=path), source, target).read({"f": np.ones(288)})["f"][0]
    assert found.reshape(target.shape)[:, :40].sum() == pytest.approx(288, 1e-12)


@pytest.mark.parametrize("share", [0, 0.75])
def test_a_map_that_names_no_method_must_deliver_all_of_each_source(tmp_path, share):
    source, target = globe(24, 12), globe(10, 7)
    matrix = dense("conservative", source.cells(), target)
    matrix[:, 100] *= share
    path = saved(tmp_path, matrix, source, target)
    with pytest.raises(ConfigError, match=f"only {share:.3f} of source cell 100.* map_method"):
        Exchange(couple(RUNOFF, weights=path), source, target, targets=[np.arange(3)])
    with netCDF4.Dataset(path, "a") as file:
        file.map_method = "Conservative"
    Exchange(couple(RUNOFF, weights=path), source, target)


def test_a_map_that_names_no_method_need_not_deliver_what_it_masks(tmp_path):
    source, target = globe(8, 1, ~RIVERS.mask[None]), globe(3, 1)
    path = saved(tmp_path, dense("conservative", source.cells(), target), source, target)
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("mask_a", "i4", "n_a")[:] = source.mask.ravel()
    found = Exchange(couple(RUNOFF, weights=path), source, target).read({"f": RIVERS})
    assert found["f"][0].sum() == pytest.approx(RIVERS.sum(), 1e-12)


def test_a_map_that_gives_each_source_to_its_nearest_target_adds_totals_up(tmp_path):
    source, target, matrix = globe(9, 1), globe(3, 1), np.eye(3).repeat(3, axis=1)
    said = {
        "map_method": "Bilinear remapping",
        "ESMF_regrid_method": "Nearest destination to source",
    }
    coupling = couple(RUNOFF, weights=saved(tmp_path, matrix, source, target, **said))
    found = Exchange(coupling, source, target, dealt(source, 4)).read({"f": np.arange(9.0)})
    assert found["f"][0].tolist() == [3, 12, 21]
    matrix[1, 2] = 1
    saved(tmp_path, matrix, source, target, **said)
    with pytest.raises(ConfigError, match="would not keep the sum"):
        Exchange(coupling, source, target)


@pytest.mark.parametrize("said", [{"map_method": "Conservative remapping"}, {}])
@pytest.mark.parametrize("mask", [None, ~RIVERS.mask[None]], ids=["invalid", "masked"])
def test_a_second_order_map_shares_a_total_out_by_area_beside_absent_sources(tmp_path, mask, said):
    source, target = globe(8, 1, mask), globe(16, 1)
    coupling = couple(RUNOFF, weights=second_order(tmp_path, **said)[0])
    found = Exchange(coupling, source, target).read({"f": RIVERS})
    values, fractions = found["f"]
    assert values.round(9).tolist() == (RIVERS / 2).repeat(2).tolist()
    assert fractions.tolist() == (~RIVERS.mask).repeat(2).tolist()
    scattered = Exchange(coupling, source, target, dealt(source, 3), dealt(target, 5), (1, 1))
    assert bits(scattered.read({"f": RIVERS})) == bits(found)


@pytest.mark.parametrize("sign", ["conventions", "three weights", "S2", "none"])
@pytest.mark.parametrize("mask", [None, [[1, 1, 0]]], ids=["invalid", "masked"])
def test_scrips_weights_are_of_first_order_though_one_is_negative(tmp_path, sign, mask):
    """With no sign of SCRIP, it may be ESMF's second-order map, renamed for OASIS."""
    weight = np.array([-0.01, 0.51, 0.5])
    variables = {"src_grid_dims": ("rank", [3, 1]), "dst_grid_dims": ("rank", [1, 1])}
    names = ("col", "row", "S") if sign == "S2" else ("src_address", "dst_address", "remap_matrix")
    for name, values in zip(names, ([1, 2, 3], [1, 1, 1], weight), strict=True):
        variables[name] = ("links", values)
    if sign == "three weights":
        variables["remap_matrix"] = ("links three", np.outer(weight, [1, 0, 0]))
    if sign == "S2":
        variables["S2"] = ("links two", np.zeros((3, 2)))
    said = {"conventions": "SCRIP"} if sign == "conventions" else {}
    path = write(tmp_path / "map.nc", variables, map_method="Conservative remapping", **said)
    with pytest.raises(ConfigError, match="second-order") if sign == "none" else nullcontext():
        exchange = Exchange(couple(weights=str(path)), globe(3, 1, mask), globe(1, 1))
        assert exchange.read({"f": np.ma.masked_equal([2, 2, 9.0], 9)})["f"][0].tolist() == [2]


@pytest.mark.parametrize("said", [{"map_method": "Conservative remapping"}, {}])
@pytest.mark.parametrize("normalize", ["covered", "cell"])
def test_a_second_order_map_is_applied_whole_or_refused(tmp_path, normalize, said):
    path, matrix = second_order(tmp_path, **said)
    coupling, whole = couple(weights=path, normalize=normalize), RIVERS.filled(0)
    exchange = Exchange(coupling, globe(8, 1), globe(16, 1))
    np.testing.assert_allclose(exchange.read({"f": whole})["f"][0], matrix @ whole, 1e-12)
    assert exchange.read({"f": np.ma.masked_all(8)})["f"][0].mask.all()
    with pytest.raises(ConfigError, match=r"are invalid.* would not conserve"):
        exchange.read({"f": RIVERS})
    with pytest.raises(ConfigError, match="uses source cell 0, which the producer masks"):
        Exchange(coupling, globe(8, 1, ~RIVERS.mask[None]), globe(16, 1))


def test_a_mean_through_a_second_order_map_needs_sources_that_were_valid_equally_often(tmp_path):
    (path, matrix), whole = second_order(tmp_path), {"f": RIVERS.filled(0)}
    exchange = Exchange(couple(weights=path, steps=2, reduce="mean"), globe(8, 1), globe(16, 1))
    found = exchange.read(whole, {"f": np.ma.masked_all(8)})["f"][0]
    np.testing.assert_allclose(found.filled(np.nan), matrix @ whole["f"], 1e-12)
    with pytest.raises(ConfigError, match="are invalid"):
        exchange.read(whole, {"f": RIVERS})


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
@pytest.mark.parametrize("valid", [[[1, 0]], [[0, 0]], [[1, 0], [1, 0]], [[1, 1], [1, 0]]])
def test_a_second_order_map_refuses_a_read_at_ranks_far_from_the_invalid_cells(
    tmp_path, valid, delivery
):
    """`valid` is of the first producer rank's two cells, at each put."""
    (path, matrix), source, steps = second_order(tmp_path), globe(8, 1), len(valid)
    reduce = "mean" if steps > 1 else "instant"
    coupling = couple(weights=path, steps=steps, reduce=reduce, delivery=delivery)
    exchange = Exchange(coupling, source, globe(16, 1), dealt(source, 4), [np.arange(8, 10)])
    whole = [np.ma.arange(8.0), np.ma.array(np.arange(8.0), mask=True)][:steps]
    found = exchange.read(*({"f": each} for each in whole))["f"][0]
    np.testing.assert_allclose(found[8:10], (matrix @ np.arange(8.0))[8:10], 1e-12)
    for put, flags in zip(whole, valid, strict=True):
        put[:2] = np.ma.masked_equal(flags, 0)
    with pytest.raises(ConfigError, match="are invalid"):
        exchange.read(*({"f": each} for each in whole))


def test_a_second_order_map_is_refused_by_shards_far_from_a_masked_source(tmp_path):
    coupling, source = couple(weights=second_order(tmp_path)[0]), globe(8, 1, [np.arange(8) > 0])
    with pytest.raises(ConfigError, match="uses source cell 0"):
        Exchange(coupling, source, globe(16, 1), targets=[np.arange(8, 10)])


def test_a_map_to_far_coarser_cells_is_of_second_order_though_its_weights_are_small(tmp_path):
    source, target = globe(1600, 1), globe(4, 1)
    matrix = dense("conservative", source.cells(), target)
    matrix[:2, 399:401] += [[2e-4, -2e-4], [-2e-4, 2e-4]]
    exchange = Exchange(couple(weights=saved(tmp_path, matrix, source, target)), source, target)
    with pytest.raises(ConfigError, match="are invalid"):
        exchange.read({"f": np.ma.masked_equal(np.arange(1600.0), 7)})


def test_a_second_order_map_conserves_a_weighted_flux(tmp_path):
    (path, matrix), fields = second_order(tmp_path), {"f": FieldSpec(), "c": FieldSpec(units="1")}
    reads = {"f": ReadField(source="f", weight_by="c"), "c": ReadField(source="c")}
    flux, cover = np.random.default_rng(0).random((2, 8))
    exchange = Exchange(couple(fields, reads, weights=path), globe(8, 1), globe(16, 1))
    found = exchange.read({"f": flux, "c": cover})
    assert found["f"][0] @ found["f"][1] / 2 == pytest.approx(flux @ cover, 1e-12)
    np.testing.assert_allclose(found["c"][0], matrix @ cover, 1e-12)


@pytest.mark.parametrize("why", ["weight_by", "merge"])
def test_a_second_order_map_gives_fraction_times_value_where_a_merge_needs_it(tmp_path, why):
    path, fields = second_order(tmp_path)[0], {"f": FieldSpec(), "c": FieldSpec(units="1")}
    cover = np.array([0, 0, 0.9, 0.9, 0.2, 0, 0.5, 0])
    reads = {"f": ReadField(source="f", weight_by="c" * (why == "weight_by"))}
    merged = {"merge_begins": 0} if why == "merge" else {}
    coupling = couple(fields, reads, weights=path, normalize="cell", **merged)
    flux = np.ma.array(np.full(8, 100.0), mask=(cover == 0) & (why == "merge"))
    found = Exchange(coupling, globe(8, 1), globe(16, 1)).read({"f": flux, "c": cover})
    values, fractions = found["f"]
    np.testing.assert_allclose(values.filled(0), 100 * fractions, 1e-12, 1e-12)
    assert values.sum() / 2 == pytest.approx(400 if merged else 250, 1e-12)


def test_an_extensive_part_of_a_merge_agrees_with_its_fraction(tmp_path):
    coupling = couple(RUNOFF, weights=second_order(tmp_path)[0], merge_begins=0)
    flux = np.ma.masked_equal([0, 0, 100, 100, 100, 0, 100, 0.0], 0)
    values, fractions = Exchange(coupling, globe(8, 1), globe(16, 1)).read({"f": flux})["f"]
    np.testing.assert_allclose(values.filled(0), 50 * fractions, 1e-12, 1e-12)
    assert values.sum() == pytest.approx(400, 1e-12)


@pytest.mark.parametrize("normalization", ["fracarea", "destarea"])
@pytest.mark.parametrize("lon", [np.arange(19, 42), np.arange(-5, 366, 5)], ids=["rim", "halo"])
def test_a_total_is_not_shared_by_the_source_areas_that_cdo_states(tmp_path, lon, normalization):
    source, target = globe(36, 18), Grid.rectilinear(lon, np.arange(-11, 12, 2))
    matrix = dense("conservative", source.cells(), target)
    said = {"map_method": "Conservative remapping", "normalization": normalization, "CDO": "2.1"}
    path = saved(tmp_path, matrix, source, target, **said)
    with netCDF4.Dataset(path, "a") as file:
        file["area_a"][:] = target.cells().area() @ matrix
    values = {"f": np.full(source.size, 100.0)}
    found = Exchange(couple(RUNOFF, weights=path), source, target, targets=dealt(target, 3))
    true = Exchange(couple(RUNOFF), source, target)
    np.testing.assert_allclose(found.read(values)["f"][0], true.read(values)["f"][0], 1e-12)


def by_cdo(path, source, target, normalization="fracarea"):
    """As `cdo gencon` maps cells with these corners, even if they are given as polygons."""
    matrix = dense("conservative", source.cells(), target)
    if normalization == "fracarea":
        matrix /= np.maximum(matrix.sum(axis=1, keepdims=True), 1e-300)
    said = {"map_method": "Conservative remapping", "normalization": normalization, "CDO": "2.1"}
    with netCDF4.Dataset(file_name := saved(path, matrix, source, target, **said), "a") as file:
        for side, grid in ("a", source), ("b", target):
            file.createVariable(f"mask_{side}", "i4", f"n_{side}")[:] = grid.mask.ravel()
    return file_name


def with_great_circles(lon, lat):
    return Grid.polygons(*map(quads, np.meshgrid(lon, lat)))


COARSE = np.linspace(0, 360, 37), np.linspace(-90, 90, 19)
REGION = np.linspace(0, 60, 7), np.linspace(10, 60, 6)
STRIPS = np.linspace(20, 30, 11), np.linspace(49.5, 50.5, 41)
"""Some lie wholly between a parallel and the great circle that is a coarse cell's edge."""


@pytest.mark.parametrize("normalization", ["fracarea", "destarea"])
@pytest.mark.parametrize(
    ("edges", "curved"),
    [((COARSE, COARSE), 0), ((COARSE, COARSE), 1), ((REGION, COARSE), 0), ((STRIPS, COARSE), 1)],
)
def test_a_total_is_kept_though_cdo_draws_the_edges_of_cells_otherwise(
    tmp_path, edges, curved, normalization
):
    grids = [Grid.rectilinear(*each) for each in edges]
    coupling = couple(RUNOFF, weights=by_cdo(tmp_path, *grids, normalization))
    grids[curved] = with_great_circles(*edges[curved])
    values = {"f": np.random.default_rng(0).random(grids[0].size)}
    found = Exchange(coupling, *grids).read(values)
    assert found["f"][0].sum() == pytest.approx(values["f"].sum(), 1e-12)
    scattered = Exchange(coupling, *grids, dealt(grids[0], 5), dealt(grids[1], 6), (1, 1))
    assert bits(scattered.read(values)) == bits(found)


@pytest.mark.parametrize("edges", [COARSE, STRIPS])
def test_a_cell_is_wholly_covered_though_cdo_draws_the_edges_of_cells_otherwise(tmp_path, edges):
    source, target = with_great_circles(*COARSE), Grid.rectilinear(*edges)
    coupling = couple(weights=by_cdo(tmp_path, Grid.rectilinear(*COARSE), target), normalize="cell")
    exchange = Exchange(coupling, source, target, dealt(source, 6), dealt(target, 6), (1, 1))
    values, fractions = exchange.read({"f": np.full(source.size, 100.0)})["f"]
    np.testing.assert_allclose(values.filled(0), 100, 1e-9)
    np.testing.assert_allclose(fractions, 1, 1e-9)


@pytest.mark.parametrize("fields", [None, RUNOFF])
def test_the_masks_of_a_map_of_cdo_hold_though_the_runs_grids_have_none(tmp_path, fields):
    random = np.random.default_rng(0)
    masked = globe(12, 6, random.random((6, 12)) > 0.3), globe(7, 5, random.random((5, 7)) > 0.3)
    coupling, values = couple(fields, weights=by_cdo(tmp_path, *masked)), {"f": random.random(72)}
    found = Exchange(coupling, globe(12, 6), globe(7, 5)).read(values)["f"]
    true = Exchange(couple(fields), *masked).read(values)["f"]
    np.testing.assert_allclose(found[0].filled(np.nan), true[0].filled(np.nan), 1e-12)
    np.testing.assert_allclose(found[1], true[1], 1e-12)


def test_an_extreme_through_negative_weights_has_a_fraction_that_is_a_share(tmp_path):
    (path, matrix), values = second_order(tmp_path, map_method="Patch"), np.arange(8.0) ** 2
    coupling = couple(weights=path, steps=20, reduce="max")
    for seldom in [3], [3, 4]:
        later = np.ma.array(values, mask=np.isin(np.arange(8), seldom))
        puts = [{"f": values}] + [{"f": later}] * 19
        found, fractions = Exchange(coupling, globe(8, 1), globe(16, 1)).read(*puts)["f"]
        np.testing.assert_allclose(found.filled(np.nan), matrix @ values, 1e-12)
        assert fractions.min() > 0.049 and fractions.max() <= 1 + 1e-15


def test_a_stored_run_is_excused_a_second_order_map_only_where_a_new_one_is_refused(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(planner, "build", partial(planner.build, excused=(excused := [])))
    coupling = couple(weights=second_order(tmp_path)[0])
    with pytest.raises(ConfigError, match=r"are invalid.* would not conserve"):
        Exchange(coupling, globe(8, 1), globe(16, 1)).read({"f": RIVERS})
    assert not excused
    Exchange(coupling, globe(8, 1, ~RIVERS.mask[None]), globe(16, 1))
    assert "uses source cell 0" in str(excused[0])
