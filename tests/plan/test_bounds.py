"""Round-off never takes a mean past the range of its valid sources, wherever it is summed."""

import numpy as np
import pytest

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.regrid import _apply, blocks
from gridlink.regrid.sparse_operator import Arithmetic, Pick, SparseOperator
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe, loaded, tripolar

RANDOM = np.random.default_rng(0)
SOURCE, TARGET = globe(96, 48, RANDOM.random((48, 96)) < 0.9), globe(13, 7)
BANDS = [np.arange(96 * 48).reshape(8, 6, 96)[rank::4].ravel() for rank in range(4)]
"""Every target cell spans several of these, and so its sum is begun in one."""


def unbounded(coupling, schedule):
    return loaded(coupling, schedule.without_bounds())


@pytest.mark.parametrize("value", [100.0, -1.8])
@pytest.mark.parametrize("method", ["conservative", "conservative2", "bilinear", "distance(4)"])
def test_a_constant_arrives_to_the_bit(method, value):
    made = couple(reads={"f": ReadField(source="f", method=method)})
    source = tripolar()
    put = {"f": np.ma.array(np.full(source.size, value), mask=np.arange(source.size) % 7 == 0)}
    for load in loaded, unbounded:
        got = Exchange(made, source, globe(17, 9), load=load).read(put)["f"][0]
        assert ({*got.compressed()} == {value}) == (load is loaded)


@pytest.mark.parametrize("reduce", ["instant", "mean", "sum", "max"])
@pytest.mark.parametrize("holes", ["none", "alike", "unlike"])
@pytest.mark.parametrize("load", [loaded, unbounded])
def test_a_bounded_cell_has_the_same_bits_on_every_path(reduce, holes, load):
    """The levels are a full cover, one that is an ulp short in places, and one with open water."""
    steps, random = 1 if reduce == "instant" else 3, np.random.default_rng(1)
    values = np.full((3, SOURCE.size), 100.0)
    values[1, random.random(SOURCE.size) < 0.3] = np.nextafter(100, 0)
    values[2, random.random(SOURCE.size) < 0.02] = 0
    shape = {"none": (), "alike": (SOURCE.size,), "unlike": values.shape}[holes]
    is_invalid = [(random.random(shape) < 0.2) & (holes != "none") for _ in range(steps)]
    is_invalid = is_invalid[:1] * steps if reduce == "sum" else is_invalid
    puts = [{"f": np.ma.array(values, mask=each | (values < 0))} for each in is_invalid]

    def exchange(*cells, delivery="bundled", **options):
        made = couple({"f": FieldSpec(levels=3)}, steps=steps, reduce=reduce, delivery=delivery)
        return Exchange(made, SOURCE, TARGET, *cells, load=load, **options)

    whole = exchange().read(*puts)
    full = 100 * steps if reduce == "sum" else 100
    assert (whole["f"][0].max() <= full) == (load is loaded)
    begun = exchange(BANDS, dealt(TARGET, 3), shards=(1, 3))
    assert reduce == "max" or all(each.begun for each in begun.schedules.values())
    direct = exchange(dealt(SOURCE, 5), dealt(TARGET, 4), delivery="direct")
    for each in begun, direct, exchange(dealt(SOURCE, 7, 1), dealt(TARGET, 5, 2)):
        for path in "best", "bundled", "alone":
            assert bits(each.read(*puts, path=path)) == bits(whole)


@pytest.mark.parametrize("steps", [1, 24])
@pytest.mark.parametrize("by", ["", "share", "percent"])
@pytest.mark.parametrize("target", [TARGET, SOURCE], ids=["coarser", "the same"])
def test_a_full_cover_is_100_whatever_it_is_averaged_over(steps, by, target):
    fields = {"f": FieldSpec(levels=2), "share": FieldSpec(), "percent": FieldSpec(units="%")}
    random, reads = np.random.default_rng(2), {"f": ReadField(source="f", weight_by=by)}
    full = np.outer([100.0, -1.875], np.ones(SOURCE.size))
    shares = [random.random(SOURCE.size) ** 8 for _ in range(steps)]
    puts = [{"f": full, "share": each, "percent": 100 * each} for each in shares]
    for delivery, cells in ("bundled", BANDS), ("direct", dealt(SOURCE, 3)):
        reduce = "mean" if steps > 1 else "instant"
        made = couple(fields, reads, steps, reduce=reduce, delivery=delivery)
        got = Exchange(made, SOURCE, target, cells, dealt(target, 3), (1, 3)).read(*puts)["f"][0]
        assert [{*level.compressed()} for level in got] == [{100}, {-1.875}]


def test_a_weighted_mean_keeps_values_that_are_not_finite_or_are_huge():
    fields = {"f": FieldSpec(), "share": FieldSpec()}
    made = couple(fields, {"f": ReadField(source="f", weight_by="share")})
    every_bit_set = np.array([-1]).view(float)[0]
    values = np.array([np.inf, -np.inf, every_bit_set, np.finfo(float).max, 0, 1 / 3])
    got = Exchange(made, globe(6, 1), globe(6, 1)).read({"f": values, "share": np.full(6, 0.5)})
    np.testing.assert_array_equal(got["f"][0].data, values)


@pytest.mark.parametrize("steps", [1, 3])
@pytest.mark.parametrize("seed", range(4))
def test_the_kernel_moves_just_the_means_that_pass_their_range(seed, steps):
    """Weights span 20 orders of magnitude, and terms differ by anything from an ulp up."""
    random, rows, planes = np.random.default_rng(seed), 20_000, 5
    lengths = random.integers(2, 9, rows)
    starts, size = np.append(0, lengths.cumsum()), lengths.sum()
    weights = 10.0 ** (random.uniform(-20, 0, size) * random.integers(0, 2, size))
    is_signed = np.arange(rows) % 50 == 0
    weights[starts[:-1][is_signed]] *= -1e-3
    base = random.normal(size=(planes, rows)).repeat(lengths, axis=1)
    apart = 10.0 ** random.uniform(-17, 1, (planes, size)) * (random.random((planes, size)) < 0.3)
    counts = 1.0 * random.integers(0 if seed % 2 else steps, steps + 1, base.shape)
    totals = base * (1 + apart) * counts
    columns = [
        blocks.Column(t, n if seed % 2 else None) for t, n in zip(totals, counts, strict=True)
    ]
    block = blocks.assemble(columns, steps, 8)
    operator = SparseOperator(
        starts.astype(np.int32), np.arange(size, dtype=np.int32), weights, np.zeros(rows, bool)
    )

    def means(bounded):
        picks = [Pick(k, 8, 8) for k in range(planes)]
        program = operator.compile([size], picks, Arithmetic(steps, bounded=bounded))
        return blocks.read(_apply.combine(program, [block])).values

    own = np.where(counts > 0, totals / np.maximum(counts, 1), np.nan)
    low, high = (each.reduceat(own, starts[:-1], axis=1) for each in (np.fmin, np.fmax))
    plain = means(False)
    wanted = np.where(is_signed | np.isnan(low), plain, np.clip(plain, low, high))
    assert (wanted != plain).mean() > 0.05
    np.testing.assert_array_equal(means(True), wanted)


def test_a_running_total_needs_rows_for_its_range():
    index = np.array([0, 2], np.int32), np.arange(2, dtype=np.int32)
    operator = SparseOperator(*index, np.ones(2), np.zeros(1, bool))
    for half in {"unfinished": np.ones(1, bool)}, {"begun": np.ones(1)}:
        with pytest.raises(ValueError, match="lacks its range"):
            operator.compile([2], [Pick(0, 8, 8)], Arithmetic(), **half)
