"""Random grids, masks, splits and settings, against a dense reference that shares no code."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from gridlink.config.spec import ReadField
from gridlink.grids.grid import Grid
from tests.support.plan.cases import READS, cases, random_grid, splits
from tests.support.plan.exchange import Exchange, bits, couple


def overlaps(source, target):
    """The area of every target cell's overlap with every source cell, masks applied."""

    def shared(a, b):
        low = np.maximum.outer(np.minimum(a[:-1], a[1:]), np.minimum(b[:-1], b[1:]))
        high = np.minimum.outer(np.maximum(a[:-1], a[1:]), np.maximum(b[:-1], b[1:]))
        return low, np.maximum(low, high)

    turns = [shared(target.lon, source.lon + 360 * turn) for turn in range(-3, 4)]
    along = np.radians(sum(high - low for low, high in turns))
    south, north = np.radians(shared(target.lat, source.lat))
    area = np.kron(2 * np.cos((north + south) / 2) * np.sin((north - south) / 2), along)
    return area * target.mask.reshape(-1, 1) * source.mask.ravel()


def expected(read, source, target, window):
    """Values and fractions from one field's puts, by the interface's formulas."""
    window = np.ma.stack(window).astype(float)
    window = np.ma.masked_where(np.broadcast_to(~source.mask.ravel(), window.shape), window)
    weights = overlaps(source, target).T / target.area.ravel()
    fraction = window.count(axis=0) @ weights / len(window)
    if read.reduce in ("min", "max", "sum"):
        reduced = getattr(window, read.reduce)(axis=0)
        amount, share = reduced.filled(0) @ weights, ~np.ma.getmaskarray(reduced) @ weights
    else:
        amount, share = window.filled(0).mean(axis=0) @ weights, fraction
    if read.normalize == "covered":
        amount = amount / np.where(share > 0, share, 1)
    fraction = share if read.reduce == "sum" else fraction
    return np.ma.MaskedArray(amount, fraction == 0), fraction


@settings(deadline=None, max_examples=120)
@given(cases(), splits())
def test_every_cell_matches_the_dense_reference(case, split):
    coupling, source, target, puts = case
    exchange = split(coupling, source, target)
    for name, (values, fractions) in exchange.read(*puts).items():
        window = [put[READS[name].source] for put in puts]
        wanted, shares = expected(coupling.input, source, target, window)
        assert np.array_equal(values.mask, wanted.mask)
        tolerance = 2e-7 if values.dtype == np.float32 else 1e-12
        np.testing.assert_allclose(values.filled(0), wanted.filled(0), rtol=tolerance)
        np.testing.assert_allclose(fractions, shares, rtol=1e-12)
    bare = target.mask.ravel() & ~overlaps(source, target).any(axis=1)
    assert sum(schedule.uncovered for schedule in exchange.schedules.values()) == bare.sum()


@settings(deadline=None, max_examples=80)
@given(cases(), splits())
def test_bits_depend_on_neither_decomposition_nor_sharding_nor_path(case, split):
    coupling, source, target, puts = case
    serial = bits(Exchange(coupling, source, target).read(*puts))
    exchange = split(coupling, source, target)
    for path in ("best", "bundled", "alone"):
        assert bits(exchange.read(*puts, path=path)) == serial


@settings(deadline=None, max_examples=40)
@given(cases(whole=True), splits())
def test_the_global_integral_is_conserved(case, split):
    coupling, source, target, puts = case
    read = coupling.input
    if read.reduce in ("min", "max"):
        coupling = structs.replace(coupling, input=structs.replace(read, reduce="mean"))
    target = Grid.rectilinear(target.lon, target.lat)
    values, fractions = split(coupling, source, target).read(*puts)["my_holes"]
    shares = fractions if read.normalize == "covered" else 1
    received = (values.filled(0) * shares * target.area.ravel()).sum()
    sent = sum(
        (put["holes"].filled(0) * source.area.ravel())[source.mask.ravel()].sum() for put in puts
    )
    np.testing.assert_allclose(
        received, sent / (1 if read.reduce == "sum" else len(puts)), rtol=1e-13
    )


@settings(deadline=None, max_examples=40)
@given(cases(), splits())
def test_a_rank_needs_exactly_the_producers_under_its_cells(case, split):
    coupling, source, target, _ = case
    exchange, touches = split(coupling, source, target), overlaps(source, target) > 0
    for schedule in exchange.schedules.values():
        for rank, part in schedule.parts.items():
            under = touches[exchange.b.cells[rank]].any(axis=0)
            wanted = [k for k, cells in enumerate(exchange.a.cells) if under[cells].any()]
            needs = [k for table in schedule.tables.values() for k in table.needs.get(rank, [])]
            assert sorted(needs) == wanted
            assert sorted(part.lanes) == (wanted if schedule.direct else [])


@settings(deadline=None, max_examples=60)
@given(
    st.integers(0, 2**32),
    st.sampled_from(["conservative", "conservative2", "bilinear", "patch", "nearest"]),
    st.sampled_from([{}, {"fill": "nearest"}, {"strays": "nearest"}]),
    splits(),
)
def test_queries_reach_far_enough_for_every_method_on_very_uneven_grids(seed, method, coast, split):
    random = np.random.default_rng(seed)
    source, target = (random_grid(random, random.random() < 0.5) for _ in range(2))
    coupling = couple(reads={"f": ReadField(source="f", method=method)}, **coast)
    put = {"f": random.random(source.size)}
    serial = Exchange(coupling, source, target, everything=True).read(put)
    assert bits(split(coupling, source, target).read(put)) == bits(serial)
