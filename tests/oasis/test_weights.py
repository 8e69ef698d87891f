"""SCRIPR and CONSERV, against their formulas worked out as dense matrices."""

import itertools

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from gridlink.regrid import stencils
from tests.support.oasis.jobs import Boxes, eighths, entry, read_file, write_map

SOURCE = Boxes(
    "sea", (-171.3, 188.7, 12), (-71, 77, 8), land=[0, 1, 40, 41, 42, 52, 53, 54, 64, 65]
)
TARGET = Boxes("air", (2.9, 362.9, 17), (-88, 86, 11), land=[20, 100])
GRIDS = "12 8 17 11 sea air"


def arcs(a, b):
    x, y, u, v = map(np.radians, (a.lon[:, None], a.lat[:, None], b.lon, b.lat))
    return 2 * np.arcsin(
        np.sqrt(np.sin((y - v) / 2) ** 2 + np.cos(y) * np.cos(v) * np.sin((x - u) / 2) ** 2)
    )


APART, WITHIN = arcs(TARGET, SOURCE), arcs(SOURCE, SOURCE)


def normalized(matrix):
    return matrix / np.maximum(matrix.sum(axis=1, keepdims=True), 1e-300)


def or_else(matrix, other):
    return np.where(matrix.any(axis=1, keepdims=True), matrix, other)


def nearest():
    return np.eye(SOURCE.size)[np.where(SOURCE.sea, APART, 9).argmin(axis=1)]


def neighbours(count, variance=None):
    matrix = np.zeros_like(APART)
    for row, d in zip(matrix, APART, strict=True):
        near = [cell for cell in np.argsort(d)[:count] if SOURCE.sea[cell]]
        spacing = np.mean([WITHIN[pair] for pair in itertools.combinations(near, 2)] or [1])
        row[near] = np.exp(-((d[near] / spacing) ** 2) / 2 / variance) if variance else 1 / d[near]
    return normalized(matrix)


def bilinear():
    """Each source's tent, where four unmasked ones stand round the target."""
    across = abs((TARGET.lon[:, None] - SOURCE.lon + 180) % 360 - 180) / 30
    up = abs(TARGET.lat[:, None] - SOURCE.lat) / 18.5
    tents = np.maximum(1 - across, 0) * np.maximum(1 - up, 0) * SOURCE.sea
    return tents * (np.count_nonzero(tents, axis=1) == 4)[:, None]


def overlaps():
    def shared(low, high, other_low, other_high):
        return np.maximum(np.minimum.outer(high, other_high) - np.maximum.outer(low, other_low), 0)

    s, t = SOURCE, TARGET
    width = sum(shared(t.west, t.east, s.west + turn, s.east + turn) for turn in (0, 360))
    height = shared(*(np.sin(np.radians(lat)) for lat in (t.south, t.north, s.south, s.north)))
    return np.radians(width) * height * s.sea


def shared_out(count):
    matrix = np.zeros_like(APART)
    for cell in np.flatnonzero(SOURCE.sea):
        takers = np.argsort(np.where(TARGET.sea, APART[:, cell], 9))[:count]
        matrix[takers, cell] = SOURCE.area[cell] / count / TARGET.area[takers]
    return matrix


def exchange(new_job, stages, *arrays, ranks=(2, 2)):
    """What arrives through each of these sets of stages."""
    names = [f"TO{n}" for n in range(len(stages))]
    job = new_job(
        10, *(entry(f"A {n}", grids=GRIDS, **s) for n, s in zip(names, stages, strict=True))
    )
    job.model("one", SOURCE.size, "A", ranks=ranks[0], grid=SOURCE).put("A", 0, *arrays)
    two = job.model("two", TARGET.size, "", " ".join(names), ranks=ranks[1], grid=TARGET)
    for name in names:
        two.get(name, 0)
    job.run()
    return [two.got(name)[0] for name in names]


def scripr(words):
    method, _, rest = words.partition(" ")
    return {"SCRIPR": f"{method} LR SCALAR LATLON 1 {rest}"}


def test_weights_are_made_from_the_grids_that_the_models_write(new_job, tmp_path):
    matrices = {
        "DISTWGT 3": or_else(neighbours(3), nearest()),
        "DISTWGTNF 3": neighbours(3),
        "GAUSWGT 5 0.4": or_else(neighbours(5, 0.4), nearest()),
        "BILINEAR": or_else(bilinear(), or_else(neighbours(4), nearest())),
        "LOCCUNIF 2": shared_out(2),
        "CONSERV FRACAREA FIRST": normalized(overlaps()),
        "CONSERV FRACNNEI FIRST": or_else(normalized(overlaps()), nearest()),
        "CONSERV DESTAREA FIRST": overlaps() / TARGET.area[:, None],
    }
    assert not neighbours(3).any(axis=1).all()
    values = 200 + eighths(SOURCE.size)
    stages, poisoned = list(map(scripr, matrices)), np.where(SOURCE.sea, values, np.nan)
    first = exchange(new_job, stages, poisoned)
    for got, (method, matrix) in zip(first, matrices.items(), strict=True):
        assert_allclose(got, TARGET.sea * (matrix @ values), rtol=1e-11, err_msg=method)
    assert_array_equal(read_file(tmp_path / "masks.nc")["sea.msk"], ~SOURCE.sea.reshape(8, 12))
    kept = (tmp_path / "rmp_sea_to_air_GAUSWGT_5.nc").stat()
    assert_array_equal(exchange(new_job, stages, poisoned, ranks=(3, 1)), first)
    assert (tmp_path / "rmp_sea_to_air_GAUSWGT_5.nc").stat().st_mtime_ns == kept.st_mtime_ns


def test_bicubic_is_exact_for_a_cubic(new_job):
    def field(grid):
        i, j = ((grid.lon + 171.3) % 360) / 30, grid.lat / 18.5
        return i**3 * j**2 + j, 3 * i**2 * j**2, 2 * i**3 * j + 1, 6 * i**2 * j

    (got,) = exchange(new_job, [scripr("BICUBIC")], *field(SOURCE))
    inner = bilinear().any(axis=1) & TARGET.sea & (abs(TARGET.lon - 188.7) > 15)
    assert inner.sum() > 50
    assert_allclose(got[inner], field(TARGET)[0][inner], rtol=1e-9)


def test_second_order_is_nearer_than_first_and_needs_its_own_map_and_slopes(new_job):
    x, y = np.radians(SOURCE.lon), np.radians(SOURCE.lat)
    arrays = 2 + np.cos(y) * np.cos(x), -np.sin(y) * np.cos(x), -np.sin(x)
    (first,) = exchange(new_job, [scripr("CONSERV FRACAREA FIRST")], arrays[0])
    (second,) = exchange(new_job, [scripr("CONSERV DESTAREA SECOND")], *arrays)
    with pytest.raises(AssertionError, match=r"FRACAREA\.nc has weights for 1"):
        exchange(new_job, [scripr("CONSERV FRACAREA SECOND")], *arrays)
    with pytest.raises(AssertionError, match=r"DESTAREA\.nc has weights for 3"):
        exchange(new_job, [scripr("CONSERV DESTAREA SECOND")], arrays[0])
    truth = 2 + np.cos(np.radians(TARGET.lat)) * np.cos(np.radians(TARGET.lon))
    whole = TARGET.sea & np.isclose(overlaps().sum(axis=1), TARGET.area)
    assert abs(second - truth)[whole].max() < abs(first - truth)[whole].max() / 3


def test_rows_of_unequal_length_are_interpolated_to_their_order():
    counts = [12, 16, 20, 24, 20, 16]
    lon = np.concatenate([np.arange(n) * 360 / n for n in counts])
    lat = np.repeat([70.0, 45, 15, -10, -40, -65], counts)
    x, y = np.array([100.0, 171, 250]), np.array([30.0, 0, -33])
    found = stencils.on_reduced((lon, lat), (x, y))
    assert_allclose((found.bilinear() * (lon + 3 * lat)[found.corners]).sum(axis=1), x + 3 * y)
    _, cells, weights = stencils.cubic_on_reduced((lon, lat), (x, y))
    assert_allclose((weights * (lon**3 + lat**3)[cells]).sum(axis=1), x**3 + y**3)


def test_each_global_correction_keeps_its_figure_with_the_same_bits_on_any_ranks(new_job, tmp_path):
    write_map(tmp_path / "map.nc", matrix := or_else(neighbours(4), nearest()))
    values = np.random.default_rng(0).normal(1, 2, SOURCE.size)
    mapped, a, b = matrix @ values, SOURCE.area * SOURCE.sea, TARGET.area * TARGET.sea

    def by_sign(ratio):
        return mapped * np.where(
            mapped > 0, *(ratio(a * (values * s > 0), b * (mapped * s > 0)) for s in (1, -1))
        )

    def integrals(a, b):
        return (a @ values) / (b @ mapped)

    def means(a, b):
        return integrals(a / a.sum(), b / b.sum())

    expected = {
        "GLOBAL": mapped + (a @ values - b @ mapped) / b.sum(),
        "BASBAL": mapped + a @ values / a.sum() - b @ mapped / b.sum(),
        "GLBPOS": mapped * integrals(a, b),
        "BASPOS": mapped * means(a, b),
        "GSSPOS": by_sign(integrals),
        "BSSPOS": by_sign(means),
    }
    stages = [{"MAPPING": "map.nc", "CONSERV": rule} for rule in expected]
    poisoned = np.where(SOURCE.sea, values, np.nan)
    first = exchange(new_job, stages, poisoned, ranks=(1, 3))
    for got, (rule, wanted) in zip(first, expected.items(), strict=True):
        assert_allclose(got, np.where(TARGET.sea, wanted, mapped), 0, 1e-13, err_msg=rule)
    assert_array_equal(exchange(new_job, stages, poisoned, ranks=(3, 1)), first)


def test_a_correction_counts_cells_on_no_rank_in_the_grid_that_the_map_is_brought_to(new_job):
    stages = {"grids": GRIDS, "CONSERV": "BASBAL"}
    job = new_job(10, *(entry(f"A {at}", MAPPING=f"m.nc {at}", **stages) for at in ("SRC", "DST")))
    write_map(job.folder / "m.nc", nearest())
    sent, read = np.arange(SOURCE.size) < 80, np.arange(TARGET.size) < 120
    one = job.model("one", SOURCE.size, "A", cells=[range(80)], grid=SOURCE)
    two = job.model(
        "two", TARGET.size, "", "SRC DST", cells=[range(50), range(50, 120)], grid=TARGET
    )
    one.put("A", 0, values := (200 + eighths(SOURCE.size)) * sent)
    two.get("SRC", 0)
    two.get("DST", 0)
    job.run()
    mapped, a, b = nearest() @ values, SOURCE.area * SOURCE.sea, TARGET.area * TARGET.sea
    for name, theirs, ours in (("SRC", a * sent, b), ("DST", a, b * read)):
        added = np.average(values, weights=theirs) - np.average(mapped, weights=ours)
        assert_allclose(two.got(name)[0, read], (mapped + added * TARGET.sea)[read], rtol=1e-12)


def test_a_centre_that_a_halo_repeats_is_one_neighbour(new_job):
    """The last two cells repeat the first two. One of each pair may be masked, or neither."""
    ring, points = (
        Boxes("sea", (0, 480, 8), (-5, 5, 1), [0]),
        Boxes("air", (10, 130, 2), (-5, 5, 1)),
    )
    job = new_job(
        10,
        entry("A B", grids="sea air", SCRIPR="DISTWGTNF LR SCALAR LATLON 1 1"),
        entry("A C", grids="sea air", SCRIPR="DISTWGT LR SCALAR LATLON 1 2"),
    )
    job.model("one", 8, "A", grid=ring).put("A", 0, [1e20, 12, 24, 0, 0, 0, 6, 12])
    two = job.model("two", 2, "", "B C", grid=points)
    two.get("B", 0)
    two.get("C", 0)
    job.run()
    assert_allclose([two.got("B")[0], two.got("C")[0]], [[6, 12], [7, 14]], rtol=1e-13)


def test_conserv_does_nothing_without_a_map(new_job):
    job = new_job(10, entry("A B", grids="sea air", CONSERV="GLOBAL"))
    job.model("one", 2, "A", grid=Boxes("sea", (0, 20, 2), (0, 9, 1))).put("A", 0, [1, 2])
    two = job.model("two", 2, "", "B", grid=Boxes("air", (0, 20, 2), (0, 8, 1)))
    two.get("B", 0)
    job.run()
    assert_array_equal(two.got("B"), [[1, 2]])
